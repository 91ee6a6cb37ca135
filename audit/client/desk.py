"""The fleet desk, which enrols, suspends, moves and retires units while targets come."""
import random
import time

from ..history import Departure, History, Suspension, now
from ..threads import spawn
from .fleet import Fleet, units_table
from .unit import Unit
from .web import Directory

LATE_BATCHES = 8
LATE_SHARE = 0.2
RETIREES = 3


class Desk:
    def __init__(self, fleet: Fleet, nodes: Directory, history: History, seed: int) -> None:
        self.fleet, self.nodes, self.history = fleet, nodes, history
        free = [unit for unit in fleet.units[1:] if unit not in fleet.moves]
        random.Random(seed).shuffle(free)
        self.leavers = [*fleet.moves, *free[:RETIREES]]
        self.late = free[-int(len(free) * LATE_SHARE):]
        self.early = [unit for unit in fleet.units if unit not in self.late]
        # The late ones that are enrolled by now, less those that were then suspended.
        self.joined: list[Unit] = []

    def work(self, duration_s: float) -> None:
        start = now()
        for batch in range(LATE_BATCHES):
            time.sleep(max(0, start + 0.7 * duration_s * (batch + 1) / LATE_BATCHES - now()))
            self.nodes.post("/v1/units", units_table(self.late[batch::LATE_BATCHES]))
            suspended = self.late[batch].name
            self.joined += [unit for unit in self.late[batch::LATE_BATCHES] if unit.name != suspended]
            self.nodes.post("/v1/units", f"unit,standing\n{suspended},suspended\n")
            self.history.suspensions.append(Suspension(suspended, now()))
            for address in self.nodes.http.values():
                spawn(self._look_up, suspended, address)
            for unit in self.leavers[batch::LATE_BATCHES]:
                self._part_with(unit)

    def serving(self) -> list[Unit]:
        """The agents that have a place once the desk's work is done."""
        return [*(unit for unit in self.fleet.units if unit not in self.leavers), *self.fleet.moves.values()]

    def compare_slots(self) -> None:
        slots = {(pool, each["unit"]): each for pool in self.fleet.pools
                 for each in self.nodes.get(f"/v1/pools/{pool}/units").json()["units"]}
        for unit in self.serving():
            listed = slots.get((unit.pool, unit.name), {}).get("slot", "a listing")
            self.history.probe("fleet", f"the slot of {unit.name} in {unit.pool}", listed, unit.slot)
        for unit in self.leavers:
            standing = slots.get((unit.pool, unit.name), {}).get("standing")
            self.history.probe("fleet", f"the standing of {unit.name} in {unit.pool}", "retired", standing)

    def _look_up(self, suspended: str, address: str) -> None:
        """A node may give no answer, but not an old one."""
        reply = self.nodes.admin.get(address, f"/v1/units/{suspended}")
        if reply.status in (200, 404):
            standings = [each["standing"] for each in reply.json().get("units", []) if not each["superseded"]]
            self.history.probe("current", f"{suspended} at {address}", ["suspended"], standings)

    def _part_with(self, unit: Unit) -> None:
        asked = now()
        if unit in self.fleet.moves:
            self.nodes.post("/v1/units?move=true", units_table([self.fleet.moves[unit]]))
        else:
            self.nodes.post("/v1/units", f"unit,standing\n{unit.name},retired\n")
        self.history.departures.append(Departure(unit.pool, unit.name, asked, now()))
