"""Units change their state, and their slot, pool or maker while they hold records. Then all is calm."""
import random
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from ..checks.cases import address
from ..client.fleet import MAKERS
from ..client.unit import Unit
from ..client.web import Reply, await_true
from ..history import Absence, Calm, now
from ..run import PATIENCE_S, Run, say
from ..threads import spawn, together
from . import rivals
from .harm import Harm

LEAD_S = 10
RESTLESS_UNITS = 30
IDLE_POOL, TABLE_ROWS = "idle", 3000
# Longer than a hold, so that the record which was open is closed.
UNHEARD_S = 12
# The desk's work and the late commands are over by this share of the duration.
BUSY_SHARE = 0.75
SLOW_S, RECENT_COMMANDS = 1, 2000
SETTLING_S, CALM_S = 25, 70


def play(seed: int, duration_s: float, harm: Harm) -> None:
    run, chance, over = harm.run, random.Random(f"changes {seed}"), threading.Event()
    units = [unit for unit in run.desk.early[1:] if unit not in run.desk.leavers]
    chance.shuffle(units)
    time.sleep(LEAD_S)
    direct, relayed = ([unit for unit in units if unit.link == link] for link in ("direct", "cloud"))
    ways: list[tuple[Unit, Callable[[Run, Unit], None]]] = [
        *zip(direct, [_enrol_again, _move_and_return, _move_and_hand_in] * 3),
        *zip(relayed, [_enrol_again, _move_and_return, _move_and_hand_in, _change_maker] * 3)]
    beside = [spawn(_vary, relayed[-RESTLESS_UNITS:], chance, over), spawn(rivals.compete, run, seed, over)]
    together(partial(time.sleep, BUSY_SHARE * duration_s - LEAD_S), partial(_lose_coordinators, harm, chance),
             *(partial(_hold_records, run, unit, change, chance.uniform(0, 20)) for unit, change in ways))
    over.set()
    for thread in beside:
        thread.join()
    say("all is calm")
    run.fleet.calm()
    time.sleep(SETTLING_S + CALM_S)
    run.history.calms.append(Calm(now() - CALM_S, now()))


def _lose_coordinators(harm: Harm, chance: random.Random) -> None:
    """Each is sent a large table just before."""
    def enrolled() -> int:
        listed = run.nodes.get(f"/v1/pools/{IDLE_POOL}/units").json()["units"]
        return sum(each["unit"].startswith(f"table{number}-") for each in listed)

    run = harm.run
    run.add_pool(IDLE_POOL, 100)
    for number, fault in enumerate(harm.ways_to_lose()):
        time.sleep(UNHEARD_S)
        table = "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh\n" + "".join(
            f"table{number}-{row},{IDLE_POOL},other,cloud,5,5,10\n" for row in range(TABLE_ROWS))
        victim, replies = harm.coordinator_first()[0], list[Reply]()
        poster = spawn(lambda: replies.append(run.nodes.admin.post(run.nodes.http[victim], "/v1/units", table)))
        time.sleep(chance.uniform(0.02, 0.2))
        with fault([victim]):
            time.sleep(3)
        poster.join()
        count, status = enrolled(), replies[0].status
        run.history.probe("fleet", f"a table that got {status} took effect whole or not at all: {count} rows", True,
                          count == TABLE_ROWS or count == 0 and status != 200)
        run.nodes.post("/v1/units", table)
        run.history.probe("fleet", "its rows once it is sent again", TABLE_ROWS, enrolled())


def _vary(units: list[Unit], chance: random.Random, over: threading.Event) -> None:
    while not over.wait(0.2):
        unit = chance.choice(units)
        unit.charge_pct, unit.baseline_w = chance.randrange(30, 70), chance.randrange(-500, 500)
        unit.withdrawn = chance.random() < 0.2
        unit.limit_w = chance.randrange(unit.nameplate_w // 2, unit.nameplate_w)
    for unit in units:
        unit.charge_pct, unit.baseline_w, unit.withdrawn, unit.limit_w = 50, 0, False, unit.nameplate_w


def _hold_records(run: Run, unit: Unit, change: Callable[[Run, Unit], None], after_s: float) -> None:
    """A unit in a cloud keeps its connection, and so comes back under its old slot."""
    def commanded_again() -> bool:
        """One that the audit's own slow link makes late counts too. A command's window runs from a report's clock."""
        uplink_s = run.fleet.gateway(unit).up[unit.name].delay_s
        return any(each.unit == unit.name and each.arrived > back
                   and (each.outcome == "applied"
                        or each.outcome == "late" and max(uplink_s, each.handled - each.arrived) > SLOW_S)
                   for each in run.history.commands[-RECENT_COMMANDS:])

    time.sleep(after_s)
    await_true(lambda: unit.in_force, PATIENCE_S)
    unit.may_change_slot = change is not _change_maker
    asked = now()
    run.fleet.gateway(unit).withhold(unit, True)
    time.sleep(UNHEARD_S)
    stamps = {stamp for stamp, _ in list(unit.records)}
    held: set[tuple[Any, ...]] = {each[:6] for each in run.history.deliveries
                                  if each.unit == unit.name and each[2:4] in stamps}
    change(run, unit)
    run.fleet.gateway(unit).withhold(unit, False)
    back = now()
    what = f"after {change.__name__} of {unit.name} ({unit.link})"
    run.history.probe("kept-over", f"{what}, it is commanded again", True, await_true(commanded_again, PATIENCE_S))
    unit.may_change_slot = False
    run.history.absences.append(Absence(unit.name, asked, now()))
    stored = {(*address(row), row.delivered_w, row.in_force_ms) for row in run.records.rows(unit.pool, unit.name)}
    if held:
        run.history.probe("kept-over", f"{what}, of {len(held)} records those missing", [], sorted(held - stored))


def _set(run: Run, unit: Unit, column: str, value: str) -> None:
    run.nodes.post("/v1/units?move=true", f"unit,{column}\n{unit.name},{value}\n")


def _await_slot(run: Run, unit: Unit, pool: str) -> None:
    def placed() -> bool:
        listed = run.nodes.get(f"/v1/pools/{pool}/units").json()["units"]
        return any((each["unit"], each["standing"]) == (unit.name, "active") for each in listed)

    for _ in range(PATIENCE_S // 3):
        time.sleep(3)
        if placed():
            return
    run.history.probe("kept-over", f"{unit.name} gets a slot in {pool}", True, False)


def _hand_in(run: Run, unit: Unit) -> None:
    run.fleet.gateway(unit).withhold(unit, False)
    run.history.probe("kept-over", f"{unit.name} gets its receipts in its former place", True,
                      await_true(unit.drained, PATIENCE_S))


def _move(run: Run, unit: Unit, pool: str) -> None:
    _set(run, unit, "pool", pool)
    _await_slot(run, unit, pool)


def _enrol_again(run: Run, unit: Unit) -> None:
    _set(run, unit, "standing", "retired")
    _set(run, unit, "standing", "active")
    _await_slot(run, unit, unit.pool)


def _move_and_return(run: Run, unit: Unit) -> None:
    _move(run, unit, run.station_pool)
    _move(run, unit, unit.pool)


def _move_and_hand_in(run: Run, unit: Unit) -> None:
    _move(run, unit, run.station_pool)
    _hand_in(run, unit)
    _move(run, unit, unit.pool)


def _change_maker(run: Run, unit: Unit) -> None:
    _set(run, unit, "maker", MAKERS[MAKERS.index(unit.maker) - 1])
    time.sleep(UNHEARD_S)
    _hand_in(run, unit)
    _set(run, unit, "maker", unit.maker)
