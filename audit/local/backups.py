"""Backups and queries while they or their nodes fail, by docs/operating/backup.md, and statements made again."""
import random
import time
from functools import partial
from pathlib import Path

from ..checks.statements import DAY_S, QUARTER_S
from ..client.fleet import units_table
from ..client.statements import TABLES
from ..client.web import Web, await_true
from ..history import now, stamp
from ..run import PATIENCE_S, Run, say
from ..threads import together
from . import disks
from .harm import Harm, NodeFault

LEAD_S = 10
# It has three nodes to itself, so that they can take it down, and their disks can lose it.
LONE_POOL = "lone"
LONE_NODES = [3, 4, 5]
DRAIN_S = 120
KILLS = 5
# The docs give a silent node 20 s. The rest is for the command's own start.
GIVING_UP_S = 25
STEERING_S = 12
RESTATEMENTS = 3


def play(seed: int, harm: Harm) -> None:
    time.sleep(LEAD_S)
    backups = Backups(harm, seed)
    backups.kill_backups()
    backups.fail_their_nodes()
    backups.lose_a_pool()


class Backups:
    def __init__(self, harm: Harm, seed: int) -> None:
        self.harm, self.run, self.tidewell = harm, harm.run, harm.run.tidewell
        self.chance = random.Random(f"backups {seed}")
        self.folder = self.tidewell.out / "salvage"
        self.probe = partial(self.run.history.probe, "salvage")
        self._clear_nodes()
        self.operator = Web(self.run.add_pool(LONE_POOL, 100))
        self.probe("what the lone pool's nodes hold", [[LONE_POOL]] * len(LONE_NODES), self._held())
        for seq in 1, 2, 3:
            self.probe("a target of the lone pool", 200, self._send(seq))
        self.probe("the first backup exits with", 0, self._back_up()[0])

    def kill_backups(self) -> None:
        """Each soon after it has first written."""
        for _ in range(KILLS):
            before = _files(self.folder)
            process = self.tidewell.start("backup", "backup", self.folder, *self.run.records.through())
            while process.poll() is None and _files(self.folder) == before:
                time.sleep(0.01)
            time.sleep(self.chance.choice([0, 0.02, 0.1, 0.3]))
            process.kill()
            self._verify(f"a backup that ended with {process.wait()}")
        self.probe("the next backup exits with", 0, self._back_up()[0])

    def fail_their_nodes(self) -> None:
        """A command's node is dead or silent from the start, or fails while it waits for the seal."""
        for after_s in 0, self.chance.uniform(1.2, 2.5):
            for fault in self.harm.ways_to_lose()[:2]:
                self.run.await_ready()
                node = self.chance.choice(self.harm.cluster.founders)
                self._fail_under_commands(fault, node, after_s)
        self.run.await_ready()
        self._verify("backups whose nodes failed")

    def lose_a_pool(self) -> None:
        records = self.run.records
        cluster = self.harm.cluster
        other = next(each for each in cluster.founders if each not in LONE_NODES)
        self.probe("a backup of all exits with", 0, self._back_up()[0])
        saved = {each[:5] for each in records.revisions(LONE_POOL) if each.revision == 0}
        time.sleep(STEERING_S)
        kept = records.kept()
        # They hold none of the pools that are judged, so they count as one node and excuse no more than that.
        with self.harm.span("lost_pool", [LONE_NODES[:1]], lambda: None):
            with self.harm.span("empty_disk", [LONE_NODES[:1]], partial(cluster.kill, LONE_NODES)):
                for node in LONE_NODES:
                    disks.empty_disk(cluster.data(node), self.chance)
                time.sleep(STEERING_S / 2)
                self._expect_all_but_one("down", other, kept)
            for node in LONE_NODES:
                cluster.start(node)
            await_true(lambda: all(self.run.nodes.view(LONE_POOL, node) for node in LONE_NODES), PATIENCE_S)
            time.sleep(STEERING_S / 2)
            self.probe("a lost pool takes a target", False, self._send(4, 0) == 200)
            self._expect_all_but_one("lost", other, kept)
            code, said = self.tidewell.said("restore", self.folder, *records.through(other))
            self.probe(f"restore exits with, and names the sound pools: {said}", (1, True),
                       (code, all(pool in said for pool in self.run.fleet.pools)))
            self.run.await_ready()
        self.probe("targets that the restored pool lacks", set(),
                   saved - {each[:5] for each in records.revisions(LONE_POOL)})
        self.probe("it takes a target", 200, self._send(5))

    def _clear_nodes(self) -> None:
        """A new pool is placed on the nodes that hold least."""
        for node in LONE_NODES:
            self.run.nodes.post(f"/v1/nodes/{node}/drain")
        await_true(lambda: not any(self._held()) and not self.run.nodes.get("/v1/nodes").json()["moves"], DRAIN_S)
        for node in LONE_NODES:
            self.run.nodes.post(f"/v1/nodes/{node}/resume")

    def _held(self) -> list[list[str]]:
        return [each["pools"] for each in self.run.nodes.listing("nodes") if each["id"] in LONE_NODES]

    def _expect_all_but_one(self, how: str, node: int, kept: list[str]) -> None:
        code, said = self._back_up(node)
        failed = "".join(said.partition("FAILED")[1:])
        self.probe(f"while a pool is {how}, backup exits with, and names it alone: {said}", (1, True, False),
                   (code, LONE_POOL in failed, any(pool in failed for pool in self.run.fleet.pools)))
        self._verify(f"a backup while a pool is {how}", *kept)

    def _fail_under_commands(self, fault: NodeFault, node: int, after_s: float) -> None:
        def ask(*command: object) -> None:
            code, said = self.tidewell.said(*command, *self.run.records.through(node))
            ends.append((command[0], code, said, now()))

        def fail() -> None:
            time.sleep(after_s)
            with fault([node]):
                struck.append(now())
                await_true(lambda: len(ends) == len(commands), 2 * GIVING_UP_S)

        pool, out = self.run.fleet.pools[0], self.tidewell.out / f"failing-{now():.0f}"
        commands: list[list[object]] = [
            ["backup", self.folder], ["export", "--pool", pool, "--out", out / "export"],
            ["statement", "--pool", pool, "--day", self.run.statements.day, "--out", out / "statements"]]
        ends: list[tuple[object, int, str, float]] = []
        struck: list[float] = []
        together(fail, *(partial(ask, *command) for command in commands))
        for command, code, said, end in ends:
            named = self.run.nodes.http[node] in said or f"node {node}" in said.lower()
            self.run.history.probe(
                "causes", f"{command}, whose node {node} failed after {after_s:.1f} s, ends in time "
                f"({end - struck[0]:.0f} s), and names it with no stack trace, or succeeds: {code} {said[-600:]}",
                (True, True), (end - struck[0] < GIVING_UP_S, code == 0 or named and "\tat " not in said))

    def _send(self, seq: int, limit_s: float = PATIENCE_S) -> int:
        path, body = f"/v1/pools/{LONE_POOL}/targets", {"seq": seq, "target_kw": seq}
        return self.run.nodes.insist(lambda address: self.operator.post(address, path, body), limit_s).status

    def _back_up(self, node: int | None = None) -> tuple[int, str]:
        return self.tidewell.said("backup", self.folder, *self.run.records.through(node))

    def _verify(self, after: str, *kept: str) -> None:
        self.probe(f"after {after}, verify exits with", 0, self.tidewell.run("verify", self.folder, *kept))


def _files(folder: Path) -> set[Path]:
    return set(folder.rglob("*"))


def restate(run: Run) -> None:
    """A new coordinator commands even a pool at rest. That is another record, so the comparison begins again."""
    for tries_left in reversed(range(RESTATEMENTS)):
        if _restate(run, tries_left > 0):
            return


def _restate(run: Run, may_begin_again: bool) -> bool:
    """With rows that are not yet sealed. No checkpoint is taken meanwhile. Says whether all was compared."""
    def terms() -> set[tuple[str, str, str]]:
        return {(pool, row["shard"], row["token"]) for pool in pools
                for row in run.nodes.get(f"/v1/pools/{pool}/revisions.csv").table()}

    def tables(address: str, more: str = "") -> list[bytes]:
        paths = (f"/v1/pools/{pool}/{table}?day={run.statements.day}{more}" for pool in pools for table in TABLES)
        return [run.nodes.insist(lambda _: run.nodes.admin.get(address, path)).body for path in paths]

    def expect(when: str, got: list[bytes]) -> None:
        lines = [{line for table in each for line in table.splitlines()} for each in (unsealed, got)]
        if lines[0] != lines[1] and may_begin_again and terms() != first_terms:
            spoiled.append(when)
        else:
            run.history.probe("restated", f"of {len(lines[0])} lines, those that differ {when}", [],
                              sorted(lines[0] ^ lines[1])[:4])

    def from_backup(pool: str, table: str) -> bytes:
        return run.tidewell.said("query", Path(table).stem, "--pool", pool, "--day", run.statements.day,
                                 "--archive", run.records.backup)[1].encode()

    say("making statements again")
    pools = run.fleet.pools
    with run.targets(run.history.pools):
        time.sleep(STEERING_S)
    run.await_rest()
    first_terms = terms()
    spoiled: list[str] = []
    # Until the seal, each minute's end adds its availability, so both must fall into one minute.
    time.sleep((10 - now()) % 60)
    unsealed = tables(run.nodes.any())
    expect("once sealed", tables(run.nodes.any(), "&seal=true"))
    for node, address in run.nodes.http.items():
        expect(f"on node {node}", tables(address))
    run.nodes.post("/v1/pools", "pool,sold_kw,band_pct,deadline_ms,keep_target_ms\n" + "".join(
        f"{pool.name},{2 * pool.sold_kw},20,9000,60000\n" for pool in run.history.pools))
    run.nodes.post("/v1/units", "unit,discharge_kw,charge_kw\n" + "".join(
        f"{unit.name},1,1\n" for unit in run.desk.serving()))
    time.sleep(STEERING_S / 2)
    expect("under other settings and ratings", tables(run.nodes.any(), "&seal=true"))
    run.records.command("backup", run.records.backup)
    expect("in a backup", [from_backup(pool, table) for pool in pools for table in TABLES])
    run.nodes.post("/v1/pools", "pool,sold_kw,band_pct,deadline_ms,keep_target_ms\n" + "".join(
        f"{pool.name},{pool.sold_kw},3,4000,10000\n" for pool in run.history.pools))
    run.nodes.post("/v1/units", units_table(run.desk.serving()))
    if spoiled:
        say(f"a new coordinator added to the record: not compared {', '.join(spoiled)}")
    return not spoiled


def fill_the_catalog(run: Run) -> None:
    """With what only the catalog knows, for the restore to bring back. The backup finds a move under way."""
    pool, later = run.history.pools[0], (now() + DAY_S) // QUARTER_S * QUARTER_S
    edges = [stamp(later + quarters * QUARTER_S) for quarters in (0, 2, 5)]
    # Since the lone pool's restore every new pool has leapt, so the next restore does not show in its version.
    for unit in run.fleet.of(run.fleet.late_pool):
        unit.may_change_slot = True
    run.nodes.post("/v1/schedule", "pool,from,until,up_kw,down_kw,scheduled_kw\n"
                   f"{pool.name},{edges[0]},{edges[1]},50,20,-30\n{pool.name},{edges[1]},{edges[2]},0,70,12.5\n")
    run.nodes.post("/v1/pools", f"pool,band_pct,limit_to_award,schedule_ramp_ms\n{LONE_POOL},7,true,30000\n")
    run.nodes.post("/v1/units", f"unit,owner,owner_from\n{run.desk.serving()[1].name},heir,{edges[0]}\n")
    run.nodes.post("/v1/units", "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh\n"
                   f"wanderer,{LONE_POOL},other,cloud,5,4,10\n")
    run.nodes.post("/v1/units?move=true", f"unit,pool\nwanderer,{run.station_pool}\n")
    run.history.probe("salvage", "a backup during a move exits with", 0,
                      run.records.command("backup", run.records.backup))
