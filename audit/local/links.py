"""Faults that leave a majority at work: single cut links, hung disks, a maker's outage, and any in a wind-down."""
import random
import time
from functools import partial
from itertools import permutations

from ..checks.notices import DEADLINE_S
from ..history import KEEP_S, RAMP_DOWN_S, now
from ..run import say
from . import runbook
from .harm import Harm
from .live_disks import LiveDisks
from .standing import Standing

LEAD_S = 15
CUTS = 6
AT_REST_S = 6


def play(disks: LiveDisks, seed: int, harm: Harm) -> None:
    chance = random.Random(f"links {seed}")
    harm.run.fleet.calm()
    time.sleep(LEAD_S)
    _cut_from_the_coordinator(harm)
    _cut_by_chance(harm, chance)
    runbook.hung_disks(harm, disks)
    Standing(harm).lose_a_maker()
    _disturb_wind_downs(harm, chance)


def _cut_from_the_coordinator(harm: Harm) -> None:
    """The follower still hears a third node, and so takes itself for part of a majority."""
    for follower in 1, 2:
        nodes = harm.coordinator_first()
        with harm.links_cut([(nodes[0], nodes[follower]), (nodes[follower], nodes[0])]):
            time.sleep(13)
        time.sleep(5)


def _cut_by_chance(harm: Harm, chance: random.Random) -> None:
    every_link = [(near, far) for near, far in permutations(harm.cluster.founders, 2)]
    for _ in range(CUTS):
        links = chance.sample(every_link, chance.choice([1, 1, 2]))
        with harm.links_cut(links + [(far, near) for near, far in links] * chance.randint(0, 1)):
            time.sleep(chance.choice([2, 5, 8]))
        time.sleep(chance.uniform(2, 5))


def _disturb_wind_downs(harm: Harm, chance: random.Random) -> None:
    """The coordinator is lost around the start of the ramp, and in the last round units have their mishaps instead."""
    run, pool = harm.run, harm.run.history.pools[0]
    for fault in *harm.ways_to_lose(), None:
        victim, kw = harm.coordinator_first()[:1], round(pool.sold_kw * chance.choice([-0.7, 0.7]), 3)
        with run.operators.diversion(pool.name) as targets:
            for _ in range(3):
                run.operators.send(last := targets.get()._replace(kw=kw))
            say(f"the operator falls silent at {kw} kW")
            wait_until = partial(_wait_until, last.due + KEEP_S)
            wait_until(chance.uniform(-1, RAMP_DOWN_S - 1))
            if fault:
                with fault(victim):
                    time.sleep(chance.uniform(1, 3))
            run.fleet.troubled = fault is None
            wait_until(RAMP_DOWN_S + DEADLINE_S + AT_REST_S)
            run.fleet.troubled = False


def _wait_until(start: float, after_s: float) -> None:
    time.sleep(max(0, start + after_s - now()))
