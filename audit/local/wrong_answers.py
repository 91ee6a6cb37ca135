"""What could draw a wrong notice, status or statement from a cluster that otherwise works."""
import time
from functools import partial
from itertools import groupby, pairwise
from typing import Any

from ..checks.notices import band_kw, powers_kw
from ..checks.statements import QUARTER_S
from ..client.counting import Counter
from ..client.unit import Unit
from ..client.web import Web, await_true
from ..history import BLIP_W, OWNER_PREFIX, Award, Handover, now, stamp
from ..run import Run, say
from ..threads import together
from .ambushes import Ambushes
from .harm import Harm
from .standing import Standing
from .wall_clocks import HOUR_S, WallClocks

WRONG_CLOCK_S = 8
# The docs give no time for a status to follow the fleet.
STATUS_S = 20
NOTICE_OF_HANDOVER_S = 15
# A unit fails by standing still for this long under this load.
STANDSTILL_S, LEAST_LOAD_W = 6, 600


def provoke(clocks: WallClocks, seed: int, harm: Harm) -> None:
    run, standing, aimed = harm.run, Standing(harm), Ambushes(harm, seed)
    # Chance mishaps would blur what the status should say.
    run.fleet.troubled = False
    together(partial(_lose_count, run), partial(_judge_fleet, run, standing), partial(_change_owners, run))
    _keep_to_award(run, standing)
    _step_clocks(harm, clocks)
    aimed.hiccup_twice()
    aimed.slow_the_links()
    standing.restart_all()
    standing.trip_units()
    standing.lose_units()
    _list_impossible(run)


def _view(run: Run, pool: str) -> dict[str, Any]:
    return next(filter(None, (run.nodes.view(pool, node) for node in run.nodes.http)), {})


def _lose_count(run: Run) -> None:
    pool = f"{run.fleet.pools[0]}-count"
    tls = run.add_pool(pool, 100)
    await_true(lambda: _view(run, pool).get("ready"), STATUS_S)
    run.history.probe("status", "a pool with no units covers, up and down", [False, False],
                      [_view(run, pool)[way]["covered"] for way in ("up", "down")])
    Counter(pool, Web(tls), run.nodes, run.history).lose_count()


def _judge_fleet(run: Run, standing: Standing) -> None:
    def troubles() -> dict[str, str]:
        listed: dict[str, str] = {}
        page: dict[str, Any] = {"next_offset": 0}
        while "next_offset" in page:
            path = f"/v1/pools/{pool}/troubles?limit=7&offset={page['next_offset']}"
            reply = run.nodes.insist(lambda address: run.nodes.admin.get(address, path))
            page = reply.json() if reply.status == 200 else {"units": []}
            listed.update((each["unit"], each["trouble"]) for each in page["units"])
        return listed

    def covers() -> list[bool]:
        view = _view(run, pool)
        return [view["up"]["covered"], view["down"]["covered"], "uncovered" not in view.get("conditions", [])]

    def expect_cover(when: str, expected: list[bool]) -> None:
        await_true(lambda: covers() == expected, STATUS_S)
        probe(f"{when}, the pool covers up, down, and by its condition", expected, covers())

    pool, probe = standing.pool.name, partial(run.history.probe, "status")
    slow = {name for gateway in run.fleet.gateways for name in gateway.units
            if max(gateway.up[name].delay_s, gateway.down[name].delay_s) > 0.1}
    sound = [unit for unit in run.desk.early if unit.pool == pool and unit not in run.desk.leavers
             and unit.name not in slow]
    silent, others = sound[:25], sound[25:]
    with standing.target(0.5):
        expect_cover("half charged", [True, True, True])
        # A unit with no load cannot be seen to fail until its next test, which may be an hour away.
        idle = sorted(others, key=lambda each: each.setpoint_w < 2 * LEAST_LOAD_W)[:5]
        for unit in silent:
            unit.reboot(now(), STATUS_S + 5)
        for unit in idle:
            unit.weaken(0, admitted=False)
        failed = now()
        time.sleep(STATUS_S)
        asked, listed = now(), troubles()
        probe("silent units that are not listed so", [],
              [each.name for each in silent if listed.get(each.name) != "silent"])
        probe("units that stood still under a load, and are not listed", {},
              {each.name: round(loaded_s, 1) for each in idle if each.name not in listed
               and (loaded_s := _longest_load_s(run, each, failed, asked)) >= STANDSTILL_S})
        probe("some unit that does not follow is listed", True, any(each.name in listed for each in idle))
        probe("sound units that are listed", {},
              {each.name: listed[each.name] for each in others if each.name in listed and each not in idle})
        true_kw = sum(each.battery.able_w for each in standing.units
                      if each.slot is not None and each not in silent) / 1000
        usable_kw = _view(run, pool)["up"]["usable_kw"]
        probe(f"usable power of {usable_kw} kW is within the true {true_kw} kW", True, usable_kw <= true_kw)
        for unit in idle:
            unit.weaken(1, admitted=True)
        time.sleep(8)
    for charge_pct, expected in (2, [False, True, False]), (50, [True, True, True]):
        for unit in standing.units:
            unit.charge_pct = charge_pct
        expect_cover(f"at {charge_pct}% of charge", expected)


def _longest_load_s(run: Run, unit: Unit, failed: float, asked: float) -> float:
    """From when its power had fallen, to the last moment that a reading can have shown."""
    start, end = failed + 3 * unit.data_sheet.settling_s, asked - unit.data_sheet.oldest_reading_s
    steps = [(max(start, each.handled), each.setpoint_w >= LEAST_LOAD_W) for each in run.history.commands
             if (each.unit, each.outcome, each.keeps_epoch) == (unit.name, "applied", 0) and each.handled < end]
    turns = [next(same) for _, same in groupby(steps, lambda step: step[1])]
    return max((later - at for (at, loaded), (later, _) in pairwise([*turns, (end, False)]) if loaded), default=0)


def _change_owners(run: Run) -> None:
    """One at once, and one with notice. A third unit makes a record that cannot be true."""
    first, second, third = [unit for unit in run.desk.early if unit not in run.desk.leavers][-3:]
    time.sleep(NOTICE_OF_HANDOVER_S)
    asked, owner = now(), f"{OWNER_PREFIX}new"
    run.nodes.post("/v1/units", f"unit,owner\n{first.name},{owner}\n")
    run.history.handovers.append(Handover(first.name, owner, asked, now()))
    later = round(now() + NOTICE_OF_HANDOVER_S)
    run.nodes.post("/v1/units", f"unit,owner,owner_from\n{second.name},{owner},{stamp(later)}\n")
    run.history.handovers.append(Handover(second.name, owner, later, later))
    third.counter_blips = True


def _list_impossible(run: Run) -> None:
    for pool in run.fleet.pools:
        reply = run.nodes.insist(lambda address: run.nodes.admin.get(address, f"/v1/pools/{pool}/impossible.csv"))
        run.history.probe(
            "impossible", f"the records of {pool} that are listed as impossible",
            [each[1:5] for each in run.history.deliveries if each.pool == pool and each.delivered_w == BLIP_W],
            [(row["unit"], int(row["epoch"]), int(row["revision"]), int(row["delivered_w"])) for row in reply.table()]
            if reply.status == 200 else reply)


def _keep_to_award(run: Run, standing: Standing) -> None:
    def award(up_kw: float, down_kw: float) -> int:
        table = ("pool,from,until,up_kw,down_kw\n"
                 f"{pool.name},{stamp(start)},{stamp(start + HOUR_S)},{up_kw:.1f},{down_kw:.1f}\n")
        status = run.nodes.insist(lambda address: run.nodes.admin.post(address, "/v1/schedule", table)).status
        if status == 200:
            run.history.awards.append(Award(pool.name, up_kw, down_kw, now()))
        return status

    pool, probe, start = standing.pool, partial(run.history.probe, "awards"), now() // QUARTER_S * QUARTER_S
    sold_kw = [pool.sold_kw // 2, pool.sold_kw // 4]
    probe("an award beyond what the pool sells", 400, award(pool.sold_kw + 1, 0))
    probe("an award is loaded", 200, loaded := award(*sold_kw))
    if loaded != 200:
        return
    run.nodes.post("/v1/pools", f"pool,limit_to_award\n{pool.name},true\n")
    for share, limit_kw in (0.9, sold_kw[0]), (-0.9, -sold_kw[1]):
        with standing.target(share):
            true_kw = powers_kw(run.history, pool.name, now() - 1, now())[-1]
            probe(f"power of {true_kw:.0f} kW is the award of {limit_kw} kW", True,
                  abs(true_kw - limit_kw) <= band_kw(run.history, pool.name, limit_kw))
    probe("what the status says is sold", sold_kw,
          [round(_view(run, pool.name)[way]["sold_kw"]) for way in ("up", "down")])
    run.nodes.post("/v1/pools", f"pool,limit_to_award\n{pool.name},false\n")
    probe("a later award replaces it", 200, award(pool.sold_kw, pool.sold_kw))


def _step_clocks(harm: Harm, clocks: WallClocks) -> None:
    def alarmed() -> bool:
        reply = harm.run.nodes.admin.get(harm.run.nodes.http[nodes[-1]], "/v1/overview")
        return reply.status == 200 and any("clock" in each["problem"] and f"node {nodes[0]}" in each["problem"]
                                           for each in reply.json()["findings"])

    for ahead_s, restarts in (HOUR_S, False), (-HOUR_S, False), (HOUR_S, True):
        nodes = harm.coordinator_first()
        say(f"the coordinator's clock is {ahead_s} s ahead")
        with harm.span("wrong_clock", [nodes[:1]], partial(clocks.set, nodes[0], ahead_s)):
            time.sleep(WRONG_CLOCK_S)
            harm.run.history.probe("clock", f"a finding names the clock of node {nodes[0]}, {ahead_s} s ahead", True,
                                   await_true(alarmed, WRONG_CLOCK_S))
            if restarts:
                with harm.killed("kill", list(harm.cluster.processes)):
                    pass
                harm.run.await_ready()
                time.sleep(WRONG_CLOCK_S)
        clocks.set(nodes[0], 0)
        harm.run.history.probe("clock", "the finding ends", True, await_true(lambda: not alarmed(), STATUS_S))
