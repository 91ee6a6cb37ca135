"""Sharp steps of the audit's first pool, each with a fault within milliseconds of it, or of its last call."""
import itertools
import random
import time
from collections.abc import Callable
from functools import partial

from ..checks.notices import DEADLINE_S, LAST_CALL_S
from ..client.operators import PERIOD_S
from ..client.unit import Unit
from ..history import now
from ..run import say
from ..threads import spawn
from .harm import Harm, NodeFault

LEAD_S = 10
# Seconds from a step's due time: around its arrival, its commit, its first correction, and its last call.
MOMENTS_S = [(-0.03, 0), (0, 0.04), (0.2, 1.2), (DEADLINE_S - LAST_CALL_S - 0.35, DEADLINE_S - LAST_CALL_S + 0.05)]
UNIT_FAULT_S = 5
# Of the loaded units. The first makes a miss of a band or two.
SHARES = [0.06, 0.25]


def play(seed: int, harm: Harm) -> None:
    harm.run.fleet.calm()
    time.sleep(LEAD_S)
    steps = Steps(harm, seed)
    steps.lose_coordinators()
    steps.lose_units()


class Steps:
    def __init__(self, harm: Harm, seed: int) -> None:
        self.harm, self.run = harm, harm.run
        self.pool = self.run.history.pools[0]
        self.chance = random.Random(f"steps {seed}")
        self.sign = 1

    def lose_coordinators(self) -> None:
        trials = list(itertools.product(self.harm.ways_to_lose(), MOMENTS_S))
        self.chance.shuffle(trials)
        for fault, bounds_s in trials:
            victim = self.harm.coordinator_first()[:1]
            self._step(self.chance.uniform(*bounds_s), partial(self._lose_node, fault, victim))

    def lose_units(self) -> None:
        """They fail as the pool closes on its target, where a late meter still shows them on their way."""
        for trips, share, with_node in itertools.product([True, False], SHARES, [False, True]):
            victim = self.harm.coordinator_first()[:with_node]
            self._step(self.chance.uniform(0.2, 1.6), partial(self._lose_share, trips, share, victim))

    def _step(self, after_s: float, strike: Callable[[], None]) -> None:
        """The level before it stands for two periods. The step is held, taken further, or taken back."""
        def strike_at(moment: float) -> None:
            time.sleep(max(0, moment - now()))
            say(f"{after_s:.3f} s after a step")
            strike()

        self.sign *= self.chance.choice([1, -1])
        before, step = self.sign * self.chance.uniform(-0.5, 0.3), self.sign * self.chance.uniform(0.6, 0.9)
        after = self.chance.choice([step, step, 1.1 * step, 0.9 * step, before])
        with self.run.operators.diversion(self.pool.name) as targets:
            for period, share in enumerate([before, before, step, after, after]):
                target = targets.get()._replace(kw=round(self.pool.sold_kw * share, 3))
                self.run.operators.send(target)
                if period == 1:
                    striker = spawn(strike_at, target.due + PERIOD_S + after_s)
        striker.join()

    def _lose_node(self, fault: NodeFault, nodes: list[int]) -> None:
        with fault(nodes):
            time.sleep(self.chance.uniform(0.4, 3))

    def _lose_share(self, trips: bool, share: float, nodes: list[int]) -> None:
        """Units that do not trip go on reporting and acknowledging, with their old limits."""
        def fail(units: list[Unit]) -> None:
            for unit in units:
                if trips:
                    unit.reboot(now(), UNIT_FAULT_S)
                else:
                    unit.weaken(0, admitted=False)

        loaded = [unit for unit in self.run.fleet.of(self.pool.name) if unit.setpoint_w]
        hit = self.chance.sample(loaded, round(len(loaded) * share))
        with self.harm.span("trip" if trips else "not_following", [[]], partial(fail, hit)):
            if nodes:
                self._lose_node(partial(self.harm.killed, "kill"), nodes)
            time.sleep(UNIT_FAULT_S)
        for unit in hit:
            unit.weaken(1, admitted=True)
