"""The audit's part in a run, on any cluster. It starts no node and breaks none."""
import random
import threading
import time
from pathlib import Path

from .client import rights
from .client.fleet import MAKERS, Fleet, units_table
from .client.operators import PERIOD_S, Operators
from .client.records import Records
from .client.unit import Unit
from .client.web import Directory, Web, await_true, identity
from .history import History, Suspension, now
from .launcher import Launcher
from .threads import spawn

LATE_BATCHES = 8
LATE_SHARE = 0.2
PATIENCE_S = 90


def say(text: str) -> None:
    print(f"{time.strftime('%H:%M:%S', time.gmtime())} {text}", flush=True)


class Run:
    def __init__(self, tidewell: Launcher, pki: Path, addresses: list[str], seed: int) -> None:
        self.tidewell, self.pki = tidewell, pki
        self.history = History()
        self.fleet = Fleet(seed, self.history)
        self.operator_names = [f"audit{seed}-first", f"audit{seed}-second"]
        self._issue_identities()
        self.nodes = Directory(addresses, Web(identity(pki / "admin")))
        self.operators = Operators([identity(pki / f"operator-{name}") for name in self.operator_names], self.nodes,
                                   self.history, seed)
        self.records = Records(self.fleet.pools, self.nodes, tidewell, pki, self.history)
        self.late = random.Random(seed).sample(self.fleet.units, int(len(self.fleet.units) * LATE_SHARE))

    def prepare(self) -> None:
        if not await_true(self.nodes.refresh, PATIENCE_S):
            raise RuntimeError("no node lists the cluster: are the addresses and the PKI folder right?")
        if any(pool["pool"] in self.fleet.pools for pool in self.nodes.get("/v1/pools").json()["pools"]):
            raise RuntimeError("this cluster was audited with that seed already: give another")
        self.nodes.post("/v1/pools", "pool,sold_kw\n" + "".join(
            f"{name},{self.fleet.pool(name, 0).sold_kw}\n" for name in self.fleet.pools))
        replicas = {pool["pool"]: pool["replicas"] for pool in self.nodes.get("/v1/pools").json()["pools"]}
        self.history.pools = [self.fleet.pool(name, replicas[name]) for name in self.fleet.pools]
        early = [unit for unit in self.fleet.units if unit not in self.late]
        self.nodes.post("/v1/units", units_table(early))
        self.fleet_thread = spawn(self.fleet.run, self.pki, self.nodes.mqtt)
        self.operators.listen_to_new_nodes()
        if not await_true(lambda: all(unit.slot is not None for unit in early) and self.nodes.all_ready(), PATIENCE_S):
            raise RuntimeError("the units were not admitted, or a node did not become ready")

    def dispatch(self, duration_s: float) -> None:
        start, over = now() + 2, threading.Event()
        say(f"targets start at {start * 1e6:.0f} us, for {duration_s:.0f} s")
        self.fleet.troubled = True
        drivers = [spawn(self.operators.drive, pool, start + number * 0.7, int(duration_s / PERIOD_S))
                   for number, pool in enumerate(self.history.pools)]
        others = [spawn(self._enrol_late, duration_s), *(spawn(work, over) for work in [
            self._follow_nodes, self.records.keep_reading, self.records.keep_sealing, self.records.keep_copying])]
        for driver in drivers:
            driver.join()
        self.fleet.troubled = False
        over.set()
        for other in others:
            other.join()
        self.operators.await_answers()

    def collect(self) -> History:
        """Gives the history up to the fetching of the record. Later probes are added to `self.history`."""
        say("collecting the record")
        probe = self.history.probe
        probe("recovery", "every node is ready after the faults", True,
              await_true(lambda: self.nodes.refresh() and self.nodes.all_ready(), PATIENCE_S))
        self._try_rights()
        probe("recovery", "every unit is at rest, with a receipt for each record", True, self._await_rest())
        seen = self.history.frozen()
        self.records.fetch()
        seen.revisions, seen.rows = self.history.revisions, self.history.rows
        for pool in self.fleet.pools:
            listed = {unit["unit"]: unit["slot"] for unit in self.nodes.get(f"/v1/pools/{pool}/units").json()["units"]}
            for unit in self.fleet.units:
                if unit.pool == pool:
                    probe("fleet", f"the slot of {unit.name}", listed.get(unit.name, "a listing"), unit.slot)
        self.records.compare_nodes()
        self.records.verify_copies()
        return seen

    def stop(self) -> None:
        self.fleet.running = self.operators.listening = False

    def _await_rest(self) -> bool:
        """Waits out the ramp to zero that follows the last target, and then the last holds."""
        def at_rest() -> bool:
            return now() - self.history.commands[-1].handled > 5 and all(unit.drained() for unit in self.fleet.units)
        return await_true(at_rest, PATIENCE_S)

    def _issue_identities(self) -> None:
        wanted = [*(["maker", maker] for maker in MAKERS), ["unit", self.fleet.units[0].name],
                  *(["operator", name, "--pools", ",".join(self.fleet.pools)] for name in self.operator_names),
                  ["operator", rights.STRANGER.removeprefix("operator-"), "--pools", "elsewhere"]]
        for role, name, *more in wanted:
            if not (self.pki / f"{role}-{name}").exists():
                self.tidewell.must("pki", "issue", self.pki, role, name, *more)

    def _follow_nodes(self, over: threading.Event) -> None:
        while not over.wait(1):
            self.nodes.refresh()
            self.operators.listen_to_new_nodes()

    def _enrol_late(self, duration_s: float) -> None:
        start = now()
        for batch in range(LATE_BATCHES):
            time.sleep(max(0, start + 0.7 * duration_s * (batch + 1) / LATE_BATCHES - now()))
            self.nodes.post("/v1/units", units_table(self.late[batch::LATE_BATCHES]))
            suspended = self.late[batch].name
            self.nodes.post("/v1/units", f"unit,standing\n{suspended},suspended\n")
            self.history.suspensions.append(Suspension(suspended, now()))

    def _try_rights(self) -> None:
        unit = self.fleet.units[0]
        rival: Unit = next(each for each in self.fleet.units if each.pool == unit.pool and each.maker != unit.maker)
        operator = f"operator-{self.operator_names[0]}"
        rights.try_http(self.pki, self.nodes, unit.pool, unit, operator, self.history)
        holder = next(node for node in self.nodes.get("/v1/nodes").json()["nodes"] if unit.pool in node["pools"])
        rights.try_mqtt(self.pki, f"{holder['host']}:{holder['mqtt_port']}", unit, rival, operator, self.history)
