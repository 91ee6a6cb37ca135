"""Two IEC 104 masters on slow links, with different values for one pool."""
import asyncio
import itertools
import random
import threading

from ..checks import targets
from ..client.gateway import DelayLine
from ..client.master import ACTIVATION, SOLD_KW, Master
from ..history import History
from ..run import Run

POOL = "rivals"
# Of each master's links to the nodes, in turn.
DELAYS_S = [[0.02, 0.4, 0.9], [0.7, 0.02, 0.2]]
LINKING_S = 5
BEHIND_S = [0.01, 0.05, 0.15, 0.3, 0.6, 1]
STALLS_S = [0, 0, 0, 0.5, 2]
# Longer than a stall, the slowest round trip, and the 300 ms of the docs.
ALONE_S = 4


def compete(run: Run, seed: int, over: threading.Event) -> None:
    """The values rise in the order of sending, so the checks of one master hold for the two together."""
    tls, seen = run.add_pool(POOL, SOLD_KW), History()
    masters = [Master(run.stations[:len(run.nodes.http)], tls, run.nodes.pool(POOL)["common_address"], seen)
               for _ in DELAYS_S]
    for master, delays_s in zip(masters, DELAYS_S):
        master.lines = dict(zip(range(len(master.stations)), map(DelayLine, itertools.cycle(delays_s))))
    firsts = asyncio.run(_steer(masters, random.Random(f"rivals {seed}"), over))
    seen.station_revisions, seen.spans = run.records.revisions(POOL), list(run.history.spans)
    for check in (targets.setpoints_keep_their_order, targets.confirmed_setpoints_are_recorded,
                  targets.refused_setpoints_are_not_recorded):
        for kept, evidence in check(seen):
            run.history.probe("iec-rivals", f"{check.__name__}: {evidence}", True, kept)
    confirmed = {each.kw for each in seen.confirmations if each.positive}
    for each in seen.setpoints:
        if each.kw in firsts and not targets.near_faults(seen, each.sent):
            run.history.probe("iec-rivals", f"{each} has no rival, and is confirmed", True, each.kw in confirmed)


async def _steer(masters: list[Master], chance: random.Random, over: threading.Event) -> set[float]:
    """Gives the values that had no rival."""
    keepers = [asyncio.create_task(master.keep_link(node)) for master in masters for node in master.lines]
    await asyncio.sleep(LINKING_S)
    alone: set[float] = set()
    for kw in itertools.takewhile(lambda _: not over.is_set(), itertools.count(1)):
        first, second = chance.sample(masters, 2)
        if kw % 3:
            for line in first.lines.values():
                line.stall(chance.choice(STALLS_S))
            for rival, more_kw in (first, 0), (second, 0.25), (first, 0.5):
                rival.send(kw + more_kw, ACTIVATION, True)
                await asyncio.sleep(chance.choice(BEHIND_S))
        else:
            await asyncio.sleep(ALONE_S)
            first.send(kw, ACTIVATION, True)
            alone.add(kw)
            await asyncio.sleep(ALONE_S)
    await asyncio.sleep(ALONE_S)
    for keeper in keepers:
        keeper.cancel()
    return alone
