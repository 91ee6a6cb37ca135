"""The auditor's side: reads, checkpoints, exports and backups, during the faults and after them."""
import hashlib
import random
import shutil
import threading
from collections import Counter
from collections.abc import Callable
from datetime import datetime
from itertools import count, takewhile
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

from ..history import (STATE_COLUMNS, Change, Chore, History, LoggedAlarm, LoggedNotice, Minute, Proof, Reading,
                       Revision, Row, RowReading, Second, fields, now, stamp)
from ..launcher import Launcher
from .web import Directory, Reply, await_true

RECENT_S = 20
MAX_COMMANDS = 10_000
SERIES_COLUMNS = ["target_kw", "schedule_kw", "delivered_kw", "settled_kw_low", "settled_kw_high"]
EPOCH_COLUMNS = ["unit", "revision", "setpoint_w", "hold_ms", "outcome", "delivered_w", "in_force_ms"]


class Digest(NamedTuple):
    columns: int
    text: str


def digest(reply: Reply, columns: int | None = None) -> Digest:
    """Of the first columns, since a later release may add more."""
    if reply.status != 200:
        return Digest(0, str(reply))
    rows = [line.split(b",")[:columns] for line in reply.body.splitlines()]
    return Digest(len(rows[0]), hashlib.sha256(b"\n".join(map(b",".join, rows))).hexdigest()[:16])


def utc(at: float) -> str:
    """With no plus sign, which a query would take for a space."""
    return stamp(at).replace("+00:00", "Z")


class Records:
    def __init__(self, pools: list[str], nodes: Directory, tidewell: Launcher, pki: Path, history: History) -> None:
        self.pools, self.nodes, self.tidewell, self.pki, self.history = pools, nodes, tidewell, pki, history
        self.backup = tidewell.out / "backup"
        self.checkpoints: dict[Path, str] = {}
        self.exports: dict[Path, str] = {}
        self.sealed_answers: dict[str, Digest] = {}

    def keep_reading(self, over: threading.Event) -> None:
        while not over.wait(0.3):
            pool, (node, address) = random.choice(self.pools), random.choice(list(self.nodes.http.items()))
            asked = now()
            reply = self.nodes.admin.get(address, f"/v1/pools/{pool}/revisions.csv", 3)
            if reply.status == 200:
                epochs = sorted({int(row["epoch"]) for row in reply.table()})
                self.history.readings.append(Reading(pool, node, asked, epochs))

    def keep_reading_rows(self, over: threading.Event) -> None:
        while not over.wait(2):
            pool, (node, address) = random.choice(self.pools), random.choice(list(self.nodes.http.items()))
            since = int(asked := now()) - RECENT_S
            reply = self.nodes.admin.get(address, f"/v1/pools/{pool}/settlement.csv?from={utc(since)}", 5)
            if reply.status == 200:
                self.history.row_readings.append(RowReading(pool, node, asked, since, {
                    f"{row['unit']} {row['epoch']} {row['revision']}": row["outcome"] for row in reply.table()}))

    def keep_sealing(self, over: threading.Event) -> None:
        while not over.wait(3):
            self._checkpoint(random.choice(self.pools), self.nodes.any())

    def copy(self, pool: str) -> None:
        """These may fail during a fault. What they do leave behind must be right."""
        self.command("backup", self.backup)
        self._export(pool, random.choice(["csv", "parquet"]))

    def command(self, *arguments: object) -> int:
        start = now()
        code = self.tidewell.run(*arguments, *self.through())
        self.history.chores.append(Chore(str(arguments[0]), start, now(), code))
        return code

    def through(self, node: int | None = None) -> list[object]:
        """The options of a command that asks this node, or any."""
        return ["--node", self.nodes.any() if node is None else self.nodes.http[node], "--tls", self.pki / "admin"]

    def fetch(self, pool: str, seen: History) -> None:
        for revision in self.revisions(pool):
            (seen.revisions if revision.shard < 0 else seen.shard_revisions).append(revision)
        seen.rows += self.rows(pool)
        seen.logged_notices += [LoggedNotice(pool, int(row["epoch"]), row["kind"], int(row.get("repeat") or 0))
                                for row in self.nodes.get(f"/v1/pools/{pool}/notices.csv").table()]
        seen.logged_alarms += [LoggedAlarm(pool, row["alarm"], row["severity"])
                               for row in self.nodes.get(f"/v1/pools/{pool}/alarms.csv").table()]
        seen.minutes += [Minute(pool, row["unit"], datetime.fromisoformat(row["minute"]).timestamp() + 60,
                                ",".join(row[column] for column in STATE_COLUMNS))
                         for row in self.nodes.get(f"/v1/pools/{pool}/availability.csv").table()]
        period = f"from={utc(seen.attempts[0].due)}&to={utc(max(each.due for each in seen.attempts))}"
        seen.seconds += [Second(pool, datetime.fromisoformat(row["time"]).timestamp(), row["quality"],
                                *(float(row[column]) if row[column] else None for column in SERIES_COLUMNS))
                         for row in self._from_each_node(f"/v1/pools/{pool}/series.csv?{period}&resettle=true")]
        seen.changes += [Change(*(row[column] for column in Change._fields))
                         for row in self._from_each_node(f"/v1/pools/{pool}/changes.csv")]

    def _from_each_node(self, path: str) -> list[dict[str, str]]:
        rows = self.nodes.get(path).table()
        for node, address in self.nodes.http.items():
            got = self.nodes.insist(lambda _: self.nodes.admin.get(address, path), 30).table()
            self.history.probe("alike", f"node {node} on {path}: its rows, and those that differ", (len(rows), []),
                               (len(got), [pair for pair in zip(rows, got) if pair[0] != pair[1]][:1]))
        return rows

    def revisions(self, pool: str) -> list[Revision]:
        return [Revision(pool, int(row["epoch"]), int(row["revision"]), int(row["seq"]), float(row["target_kw"]),
                         float(row["allocated_kw"]), float(row["held_kw"]), float(row["short_kw"]), int(row["node"]),
                         int(row["proposed_us"]) / 1e6, int(row.get("shard") or -1),
                         float(row.get("scheduled_kw") or 0), row.get("carried_on") in ("true", "1"),
                         float(row.get("if_heard_kw") or 0), float(row.get("unknown_kw") or 0))
                for row in self.nodes.get(f"/v1/pools/{pool}/revisions.csv").table()]

    def rows(self, pool: str, unit: str = "") -> list[Row]:
        return [Row(pool, row["unit"], int(row["epoch"]), int(row["revision"]), int(row["token"]),
                    int(row["setpoint_w"]), int(row["hold_ms"]),
                    int(row["delivered_w"]) if row["delivered_w"] else None,
                    int(row["in_force_ms"]) if row["in_force_ms"] else None,
                    row["outcome"], int(row["proposed_us"]) / 1e6, row["owner"], row["impossible"])
                for row in self.nodes.get(f"/v1/pools/{pool}/settlement.csv{unit and '?unit='}{unit}").table()]

    def proof(self, pool: str, unit: str) -> Proof:
        """The key to trust is that of the first checkpoint that was kept."""
        if pool not in self.checkpoints.values():
            self._checkpoint(pool, self.nodes.any())
        first = next(path for path, owner in self.checkpoints.items() if owner == pool)
        document = self.nodes.get(f"/v1/pools/{pool}/proof.json?unit={unit}&seal=true").body.decode()
        return Proof(pool, unit, document, fields(first.read_text())["key"])

    def compare_views(self, pool: str, seen: History) -> None:
        """Of a pool at rest."""
        def view(query: str, selects: Callable[[dict[str, str]], bool]) -> None:
            got = sorted(tuple(row.values()) for row in self.nodes.get(f"/v1/pools/{pool}/{query}").table())
            wanted = sorted(tuple(row.values()) for row in whole if selects(row))
            seen.probe("views", f"{query} of {pool}: its rows, and those that differ", (len(wanted), []),
                       (len(got), sorted({*got} ^ {*wanted})[:2]))

        whole = self.nodes.get(f"/v1/pools/{pool}/settlement.csv").table()
        view("unreported.csv", lambda row: row["outcome"] == "unheard")
        odd = [row for row in whole if row["outcome"] != "applied"]
        for each in random.sample(whole, 2) + random.sample(odd, min(2, len(odd))):
            at = int(each["proposed_us"]) // 10 ** 6
            view(f"settlement.csv?epoch={each['epoch']}", lambda row: row["epoch"] == each["epoch"])
            self._compare_epoch(pool, each["epoch"], whole, seen)
            view(f"settlement.csv?unit={each['unit']}", lambda row: row["unit"] == each["unit"])
            view(f"settlement.csv?owner={quote(each['owner'])}", lambda row: row["owner"] == each["owner"])
            view(f"settlement.csv?from={utc(at - 3)}&to={utc(at + 1)}",
                 lambda row: at - 3 <= int(row["proposed_us"]) // 10 ** 6 <= at)
        self._compare_shards(pool, whole, seen)

    def _compare_epoch(self, pool: str, epoch: str, whole: list[dict[str, str]], seen: History) -> None:
        told = self.nodes.get(f"/v1/pools/{pool}/epochs/{epoch}?limit={MAX_COMMANDS}").json()
        rows = [row for row in whole if row["epoch"] == epoch]
        got = Counter(tuple(str(each.get(column, "")) for column in EPOCH_COLUMNS) for each in told["commands"])
        wanted = Counter(tuple(row[column] for column in EPOCH_COLUMNS) for row in rows)
        seen.probe("views", f"epoch {epoch} of {pool}: its outcomes, and commands that are too many or lacking",
                   (sorted(Counter(row["outcome"] for row in rows).items()), [], []),
                   (sorted(each for each in told["outcomes"].items() if each[1]), [*got - wanted][:2],
                    [*wanted - got][:2] if len(rows) <= MAX_COMMANDS else []))

    def _compare_shards(self, pool: str, whole: list[dict[str, str]], seen: History) -> None:
        def part(shard: object) -> Reply:
            path = f"/v1/pools/{pool}/settlement.csv?shard={shard}"
            return self.nodes.insist(lambda address: self.nodes.admin.get(address, path))

        parts = [part("none"), *takewhile(lambda reply: reply.status == 200, map(part, count()))]
        got = sorted(tuple(row.values()) for reply in parts for row in reply.table())
        wanted = sorted(tuple(row.values()) for row in whole)
        seen.probe("views", f"the {len(parts)} parts of {pool} by shard: their rows, and those that differ",
                   (len(wanted), []), (len(got), sorted({*got} ^ {*wanted})[:2]))

    def compare_nodes(self) -> None:
        for pool in self.pools:
            await_true(lambda: self._checkpoint(pool, self.nodes.any()), 30)
            segments = fields(self.nodes.get(f"/v1/pools/{pool}/checkpoint.txt").body.decode())["segments"]
            path = f"/v1/pools/{pool}/settlement.csv?as_of={segments}"
            self.sealed_answers[path] = digest(self.nodes.get(path))
            for node, address in self.nodes.http.items():
                got = self.nodes.insist(lambda _: self.nodes.admin.get(address, path), 30)
                self.history.probe("sealed", f"node {node} on {path}", self.sealed_answers[path], digest(got))
        self.compare_sealed("sealed")

    def compare_sealed(self, promise: str) -> None:
        for path, answer in self.sealed_answers.items():
            got = self.nodes.insist(lambda address: self.nodes.admin.get(address, path), 30)
            self.history.probe(promise, f"{path} later", answer, digest(got, answer.columns))

    def verify_copies(self) -> None:
        self.history.probe("backup", "backup after the faults exits with", 0, self.command("backup", self.backup))
        self.history.probe("backup", f"verify with {len(self.checkpoints)} kept checkpoints exits with", 0,
                           self.tidewell.run("verify", self.backup, *self.kept()))
        self._export(self.pools[0], "csv")
        for export in self.exports:
            self.history.probe("exports", f"verify {export.name} exits with", 0, self.tidewell.run("verify", export))
        export = list(self.exports)[-1]
        self._forge("exports", export, "settlement.csv")
        self._forge("exported", export, "series.csv")
        self._compare_series(export)

    def _compare_series(self, export: Path) -> None:
        """A node may have settled more than was sealed."""
        rows = Reply(200, (export / "series.csv").read_bytes()).table()
        end = utc(datetime.fromisoformat(rows[-1]["time"]).timestamp() + 1)
        path = f"/v1/pools/{self.exports[export]}/series.csv?from={rows[0]['time']}&to={end}"
        wanted, got = ([tuple(value for column, value in row.items() if not column.startswith("settled"))
                        for row in table] for table in (self.nodes.get(path).table(), rows))
        self.history.probe("exported", f"the series of {export.name}: its rows, and those that differ",
                           (len(wanted), []), (len(got), sorted({*got} ^ {*wanted})[:2]))

    def _forge(self, promise: str, export: Path, name: str) -> None:
        forged = shutil.copytree(export, self.tidewell.out / f"forged-{promise}")
        table = forged / name
        lines = table.read_bytes().splitlines(keepends=True)
        del lines[random.randrange(1, len(lines))]
        table.write_bytes(b"".join(lines))
        self.history.probe(promise, f"verify of an export less one row of {name} exits with", 1,
                           self.tidewell.run("verify", forged))

    def kept(self) -> list[str]:
        return [f"--checkpoint={path}" for path in self.checkpoints]

    def _export(self, pool: str, form: str) -> None:
        folder = self.tidewell.out / f"export-{now():.0f}-{form}"
        if self.command("export", "--pool", pool, "--format", form, "--out", folder) == 0:
            self.exports[folder] = pool

    def _checkpoint(self, pool: str, address: str) -> bool:
        reply = self.nodes.admin.get(address, f"/v1/pools/{pool}/checkpoint.txt?seal=true")
        if reply.status != 200:
            return False
        segments = fields(reply.body.decode())["segments"]
        kept = self.tidewell.out / f"checkpoint-{pool}-{segments}.txt"
        if kept in self.checkpoints:
            self.history.probe("sealed", f"{kept.name} again", kept.read_text(), reply.body.decode())
        kept.write_bytes(reply.body)
        self.checkpoints[kept] = pool
        path = f"/v1/pools/{pool}/settlement.csv?as_of={segments}"
        if (answer := self.nodes.admin.get(address, path)).status == 200:
            self.sealed_answers.setdefault(path, digest(answer))
        return True
