"""The audit's part in a run, on any cluster. It starts no node and breaks none."""
import random
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from .client import limits, master, mistakes, privacy, rights
from .client.desk import Desk
from .client.fleet import MAKERS, Fleet, Setup, units_table
from .client.operators import Operators
from .client.records import Records
from .client.slips import Slips
from .client.statements import Statements
from .client.web import Directory, Web, await_true, identity
from .history import History, Keep, Pool, now
from .launcher import Launcher
from .threads import spawn, together

PATIENCE_S = 90
# The longest stall of a unit's link, so that the pools wind down with no fault left.
CALM_S = 15
PROOFS = 6
MAX_FETCHES = 5


def say(text: str) -> None:
    print(f"{time.strftime('%H:%M:%S', time.gmtime())} {text}", flush=True)


class Run:
    def __init__(self, tidewell: Launcher, pki: Path, addresses: list[str], stations: list[str], setup: Setup) -> None:
        self.tidewell, self.pki, self.stations, self.shards = tidewell, pki, stations, setup.shards
        seed = setup.seed
        self.history = History()
        self.fleet = Fleet(setup, self.history)
        self.station_pool = f"audit{seed}-iec104"
        self.operator_names = [f"audit{seed}-first", f"audit{seed}-second"]
        self._issue_identities()
        self.nodes = Directory(addresses, Web(identity(pki / "admin")))
        self.operators = Operators([identity(pki / f"operator-{name}") for name in self.operator_names], self.nodes,
                                   self.history, seed)
        self.records = Records(self.fleet.pools, self.nodes, tidewell, pki, self.history)
        self.statements = Statements(self.records)
        self.desk = Desk(self.fleet, self.nodes, self.history, seed)

    def prepare(self) -> None:
        if not await_true(self.nodes.refresh, PATIENCE_S):
            raise RuntimeError("no node lists the cluster: are the addresses and the PKI folder right?")
        if any(pool["pool"] in self.fleet.pools for pool in self.nodes.listing("pools")):
            raise RuntimeError("this cluster was audited with that seed already: give another")
        self.nodes.post("/v1/pools", self.pools_table([self.fleet.pool(name, 0) for name in self.fleet.pools]))
        self.nodes.post("/v1/pools", f"pool,sold_kw\n{self.station_pool},{master.SOLD_KW}\n")
        listed = self._await_pools()
        self.history.pools = [self.fleet.pool(name, listed[name]["replicas"]) for name in self.fleet.pools]
        self.master = master.Master(self.stations, identity(self.pki / f"operator-{self.station_pool}"),
                                    listed[self.station_pool]["common_address"], self.history)
        self.nodes.post("/v1/units", units_table(self.desk.early))
        spawn(self.fleet.run, self.pki, self.nodes.mqtt)
        self.operators.listen_to_new_nodes()
        if not await_true(lambda: all(unit.slot is not None for unit in self.desk.early) and self.nodes.all_ready(),
                          PATIENCE_S):
            raise RuntimeError("the units were not admitted, or a node did not become ready")

    def pools_table(self, pools: list[Pool]) -> str:
        heading, cell = (",shards", f",{self.shards}") if self.shards else ("", "")
        return f"pool,sold_kw{heading}\n" + "".join(f"{pool.name},{pool.sold_kw}{cell}\n" for pool in pools)

    @contextmanager
    def targets(self, pools: list[Pool], *chores: Callable[[threading.Event], None]) -> Iterator[None]:
        """Targets are sent, and the chores go on, until the block ends."""
        start, over = now() + 1, threading.Event()
        threads = [spawn(self.operators.drive, pool, start + 0.7 * number, over) for number, pool in enumerate(pools)]
        threads += [spawn(chore, over) for chore in chores]
        yield
        over.set()
        for thread in threads:
            thread.join()
        self.operators.await_answers()

    def dispatch(self, duration_s: float, *beside: Callable[[], object]) -> None:
        """Lasts for the duration, and until all that runs beside it is done."""
        say(f"targets start, for at least {duration_s:.0f} s")
        with self.targets(self.history.pools, self._follow_nodes, self._keep_copying, self.master.drive,
                          self.records.keep_reading, self.records.keep_reading_rows, self.records.keep_sealing):
            self.fleet.troubled = True
            together(*(partial(work, duration_s) for work in [time.sleep, self.desk.work, self.fleet.lag]), *beside)
            self.fleet.troubled = False
            time.sleep(CALM_S)

    def collect(self) -> History:
        """Gives the history up to the fetching of the record. Only probes are added to it later."""
        say("collecting the record")
        self.await_ready()
        self._try_refusals()
        for _ in range(MAX_FETCHES):
            seen, views = self._fetch_at_rest(), History()
            for pool in self.fleet.pools:
                self.records.compare_views(pool, views)
            if len(seen.commands) == len(self.history.commands):
                break
        self.history.probes += views.probes
        self.desk.compare_slots()
        self.records.compare_nodes()
        self.records.verify_copies()
        privacy.search(self.records, self.pki / f"operator-{self.operator_names[0]}", seen.rows[-1])
        seen.probes, seen.unit_energies = self.history.probes, self.fleet.energies()
        return seen

    def await_ready(self) -> None:
        self.history.probe("recovery", "every node is ready after a fault", True,
                           await_true(lambda: self.nodes.refresh() and self.nodes.all_ready(), PATIENCE_S))

    def await_rest(self) -> None:
        await_true(lambda: now() - self.history.commands[-1].handled > 5 and not self._undrained(), PATIENCE_S)
        self.history.probe("recovery", "units that are not at rest, with all their receipts", [], self._undrained())

    def keep_targets(self, pool: str, keep_s: float) -> None:
        asked = now()
        self.nodes.post("/v1/pools", f"pool,keep_target_ms\n{pool},{keep_s * 1000:.0f}\n")
        self.history.keeps.append(Keep(pool, keep_s, now(), asked))

    def add_pool(self, name: str, sold_kw: float, **settings: object) -> ssl.SSLContext:
        """One with no units. Gives the identity of its own operator."""
        self.tidewell.must("pki", "issue", self.pki, "operator", name, "--pools", name)
        columns = {"pool": name, "sold_kw": sold_kw, **settings}
        self.nodes.post("/v1/pools", f"{','.join(columns)}\n{','.join(map(str, columns.values()))}\n")
        await_true(lambda: any(self.nodes.view(name, node).get("ready") for node in self.nodes.http), PATIENCE_S)
        return identity(self.pki / f"operator-{name}")

    def stop(self) -> None:
        self.fleet.running = self.operators.listening = False

    def _await_pools(self) -> dict[str, dict[str, Any]]:
        """A node outside the catalog's group lists a new pool a moment after another has confirmed it."""
        def found() -> bool:
            listed.update((pool["pool"], pool) for pool in self.nodes.listing("pools"))
            return self.station_pool in listed

        listed: dict[str, dict[str, Any]] = {}
        if not await_true(found, PATIENCE_S):
            raise RuntimeError("the pools were created, but are not listed")
        return listed

    def _fetch_at_rest(self) -> History:
        """A new coordinator sends commands even to a pool at rest. If that happens meanwhile, it must be repeated."""
        self.await_rest()
        seen = self.history.frozen()
        seen.nodes = list(self.nodes.known.values())
        for pool in self.fleet.pools:
            self.records.fetch(pool, seen)
        seen.station_revisions = self.records.revisions(self.station_pool)
        steered = sorted({(row.pool, row.unit) for row in seen.rows})
        seen.proofs = [self.records.proof(pool, unit) for pool, unit in random.sample(steered, PROOFS)]
        together(*(partial(self.statements.settle, pool, seen) for pool in self.fleet.pools))
        return seen

    def _undrained(self) -> list[str]:
        return [unit.name for unit in self.fleet.agents if not unit.drained()]

    def _issue_identities(self) -> None:
        pools = ",".join([*self.fleet.pools, self.fleet.late_pool])
        wanted = [*(["maker", maker] for maker in MAKERS), ["unit", self.fleet.units[0].name],
                  *(["operator", name, "--pools", pools] for name in self.operator_names),
                  ["operator", self.station_pool, "--pools", self.station_pool],
                  ["operator", rights.STRANGER.removeprefix("operator-"), "--pools", "elsewhere"]]
        for role, name, *more in wanted:
            if not (self.pki / f"{role}-{name}").exists():
                self.tidewell.must("pki", "issue", self.pki, role, name, *more)

    def _follow_nodes(self, over: threading.Event) -> None:
        while not over.wait(1):
            self.nodes.refresh()
            self.operators.listen_to_new_nodes()

    def _keep_copying(self, over: threading.Event) -> None:
        while not over.wait(10):
            pool = random.choice(self.fleet.pools)
            self.records.copy(pool)
            self.statements.issue(pool)

    def _try_refusals(self) -> None:
        unit = self.fleet.units[0]
        buckets = self.fleet.gateway(unit).layouts[unit.pool][1]
        rival = next(each for each in self.desk.serving()
                     if each.pool == unit.pool and each.maker != unit.maker and (each.slot or 0) % len(buckets) == 0)
        operator = f"operator-{self.operator_names[0]}"
        rights.try_http(self.pki, self.nodes, unit.pool, unit, operator, self.history)
        holder = next(node for node in self.nodes.listing("nodes") if unit.pool in node["pools"])
        http, mqtt = f"{holder['host']}:{holder['http_port']}", buckets[0][0]
        rights.try_mqtt(self.pki, mqtt, unit, rival, operator, self.history)
        mistakes.try_http(self.operators.first, self.nodes.admin, http, unit.pool, self.history)
        Slips(self.nodes, self.station_pool, self.history).try_all()
        limits.try_http(self.operators.first, self.nodes.admin, http, unit.pool, self.history)
        limits.try_mqtt(identity(self.pki / f"unit-{unit.name}"), mqtt, unit, self.history)
