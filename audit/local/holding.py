"""An IEC 104 master that sends only on a change, by `hold` of docs/reference/iec104.md."""
import asyncio
from functools import partial

from ..client.master import ACTIVATION, SOLD_KW, Master
from ..client.web import await_true
from ..history import KEEP_S, History, now
from ..run import PATIENCE_S, say
from .cluster import Cluster
from .harm import Harm

POOL = "held"
LINKING_S = 3
# The docs give a master 2 s to answer, and a period follows.
LAST_REPEAT_S = 4


def configure(cluster: Cluster) -> None:
    """Before the nodes start."""
    (cluster.tidewell.out / "points.csv").write_text(f"pool,object_address,name,hold\n{POOL},1,setpoint,yes\n")
    cluster.configure("iec104_points: points.csv")


def hold(harm: Harm) -> None:
    run = harm.run
    tls = run.add_pool(POOL, SOLD_KW)
    await_true(lambda: all(run.nodes.view(POOL, node).get("ready") for node in run.nodes.http), PATIENCE_S)
    asyncio.run(_steer(harm, Master(run.stations, tls, run.nodes.pool(POOL)["common_address"], History())))


async def _steer(harm: Harm, master: Master) -> None:
    async def values_since(start: float) -> list[float]:
        revisions = await asyncio.to_thread(harm.run.records.revisions, POOL)
        return [each.target_kw for each in revisions if each.revision == 0 and each.proposed > start]

    async def expect_held(when: str, kw: float, for_s: float) -> None:
        await asyncio.sleep(LAST_REPEAT_S)
        start = now()
        await asyncio.sleep(for_s)
        values = await values_since(start)
        probe(f"{when}, the values of {len(values)} repeats, and whether each second period has one", ({kw}, True),
              ({*values}, len(values) >= for_s // 4))

    probe = partial(harm.run.history.probe, "iec-hold")
    first, second = harm.cluster.founders[:2]
    keepers = [asyncio.create_task(master.keep_link(node)) for node in (first, second)]
    await asyncio.sleep(LINKING_S)
    say("a master holds its setpoint")
    master.send(40, ACTIVATION, True, first)
    await expect_held("with no fault", 40.0, KEEP_S)
    with harm.paused([first]):
        master.send(50, ACTIVATION, True, first)
        await asyncio.sleep(LINKING_S)
        master.send(60, ACTIVATION, True, second)
        await asyncio.sleep(1)
    await expect_held("after an older value lay in a paused node's socket", 60.0, KEEP_S)
    with harm.paused([first]):
        # It dies as a machine does, and closes nothing.
        master.dead = True
        died = now()
        await asyncio.sleep(LAST_REPEAT_S + KEEP_S)
    await asyncio.sleep(KEEP_S)
    probe("repeats for a master that has died", [], await values_since(died + LAST_REPEAT_S))
    for keeper in keepers:
        keeper.cancel()
