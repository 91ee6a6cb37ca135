"""Nodes with many pools get so little processor time that they set some aside."""
import time
from functools import partial

from ..checks.cases import grouped
from ..client.operators import PERIOD_S
from ..client.web import await_true
from ..history import now
from ..run import PATIENCE_S, say
from .harm import Harm
from .runbook import SOON_S, dispatches
from .starts import ration

POOLS = 40
# The desk has done its work by then. Starved nodes could not confirm it.
LEAD_S = 115
SHARES = [0.4, 0.25, 0.15, 0.1]
STARVED_S = 25
ASIDE = "aside"


def play(seed: int, harm: Harm) -> None:
    """The pool that sells less has the priority, so that the order by sold power would be the wrong one."""
    run, probe = harm.run, partial(harm.run.history.probe, "priority")
    favoured, other = (pool.name for pool in sorted(run.history.pools, key=lambda pool: pool.sold_kw))
    run.fleet.calm()
    run.nodes.post("/v1/pools", f"pool,priority\n{favoured},{1 + seed % 100}\n")
    time.sleep(LEAD_S)
    nodes = harm.coordinator_first()
    with harm.span("starved", [nodes], lambda: None):
        for share in SHARES:
            ration(harm.cluster, nodes, share, STARVED_S)
    fed = now()
    periods = grouped(run.history.attempts, lambda each: (each.pool, each.due))
    served = {period for period, attempts in periods.items() if any(each.answer == "accepted" for each in attempts)}
    aside = {period for period, attempts in periods.items() if any(ASIDE in each.reason for each in attempts)} - served
    say(f"periods set aside: { {pool: sum(each == pool for each, _ in aside) for pool in (favoured, other)} }")
    for pool, due in sorted(aside):
        if sum(each != pool and abs(at - due) < PERIOD_S for each, at in served) > 1:
            probe(f"the pool that is set aside at {due}, while the other is served before and after", other, pool)
    run.history.probe("starved", "all pools take targets again", True,
                      await_true(lambda: dispatches(run, max(fed, now() - SOON_S)), PATIENCE_S))
    say(f"all pools were served again after {now() - fed:.0f} s")
