"""Issues statements during the faults, and corrections after them."""
import re
import time
from datetime import datetime
from pathlib import Path

from ..history import Figure, History
from .records import Records
from .web import Reply

TABLES = ["statement.csv", "owners.csv"]
ISSUE = re.compile(r"statement|correction-\d+")
LABELS = {"pool", "quarter", "start", "owner"}


class Statements:
    def __init__(self, records: Records) -> None:
        self.records, self.history = records, records.history
        self.folder = records.tidewell.out / "statements"
        self.day = time.strftime("%Y-%m-%d", time.gmtime())
        self.first_seen: dict[Path, bytes] = {}
        self.of_earlier_release: set[Path] = set()

    def note_upgrade(self) -> None:
        """Only the release that made a statement can make it again."""
        self.of_earlier_release = {issue for pool in self.records.pools for issue in self._issues(pool)}

    def issue(self, pool: str) -> int:
        code = self.records.command("statement", "--pool", pool, "--day", self.day, "--out", self.folder)
        for issue in self._issues(pool):
            for file in issue.iterdir():
                self.first_seen.setdefault(file, file.read_bytes())
        return code

    def settle(self, pool: str, seen: History) -> None:
        """For a pool at rest. The last correction's figures go into `seen`."""
        probe = self.history.probe
        probe("statements", f"statement for {pool} exits with", 0, self.issue(pool))
        issues = self._issues(pool)
        names = ["statement", *(f"correction-{number}" for number in range(1, len(issues)))]
        probe("statements", f"what {pool} has", names, [issue.name for issue in issues])
        for issue in issues:
            as_of = (issue / "as-of.txt").read_text().strip()
            for table in TABLES:
                again = self.records.nodes.get(f"/v1/pools/{pool}/{table}?day={self.day}&as_of={as_of}")
                kept = (issue / table).read_bytes()
                same = kept == self.first_seen[issue / table] and (
                    issue in self.of_earlier_release or kept == again.body)
                probe("statements", f"{issue / table} is as first seen, and as made again", True, same)
        seen.figures += [
            Figure(pool, row.get("owner", ""), datetime.fromisoformat(row["start"]).timestamp(), column, float(value))
            for issue in issues[-1:] for table in TABLES for row in Reply(200, (issue / table).read_bytes()).table()
            for column, value in row.items() if value and column not in LABELS]

    def _issues(self, pool: str) -> list[Path]:
        issues = (each for each in self.folder.glob(f"{pool}/*/*") if ISSUE.fullmatch(each.name))
        return sorted(issues, key=lambda each: int(each.name.partition("-")[2] or 0))
