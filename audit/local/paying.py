"""Closes the month by docs/operating/closing-a-month.md, several times over, and kills `tidewell pay` as it writes."""
import random
import time
from collections import defaultdict
from collections.abc import Callable
from datetime import datetime
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import NamedTuple

from ..client.web import Reply
from ..history import Closing, History, Payout, Share, stamp
from ..launcher import COMMAND_TIMEOUT_S
from ..run import Run, say

RUNS = 4
QUARTER_S = 900
FEE_PCT, MIN_DELIVERY_PCT = 17.5, 10
Cells = dict[str, str]


def _sum_of(*columns: str) -> Callable[[Cells], float]:
    return lambda row: sum(float(row[column]) for column in columns)


def _capacity(row: Cells) -> float:
    return float(row["available_kw_h"]) - float(row["unfollowed_kw_h"])


_DELIVERED = _sum_of("delivered_up_kwh", "delivered_down_kwh")
_SCHEDULED = _sum_of("scheduled_up_kwh", "scheduled_down_kwh")
# For each kind: what spreads a row over its quarter-hours, and what divides a quarter-hour among owners.
KINDS: dict[str, tuple[Callable[[Cells], float], Callable[[Cells], float]]] = {
    "capacity": (lambda _: 1, _capacity), "energy": (_DELIVERED, _DELIVERED),
    "penalty": (_sum_of("shortfall_kwh"), _capacity), "trade": (_SCHEDULED, _SCHEDULED)}


class Revenue(NamedTuple):
    pool: str
    start: int
    end: int
    kind: str
    cents: int


def _table(path: Path) -> list[Cells]:
    return Reply(200, path.read_bytes()).table()


def _cents(amount: str) -> int:
    return int(Decimal(amount) * 100)


def close_the_month(run: Run, seen: History, seed: int) -> None:
    say("closing the month")
    month = Month(run, seen, seed)
    for number in range(1, RUNS + 1):
        month.pay(number)
    month.tamper()


class Month:
    def __init__(self, run: Run, seen: History, seed: int) -> None:
        self.run, self.seen, self.out = run, seen, run.tidewell.out / "month"
        self.chance, self.probe = random.Random(f"pay {seed}"), partial(run.history.probe, "pay")
        self.name = run.statements.day[:7]
        self.runs = self.out / "payouts" / self.name
        self.command = ["pay", "--month", self.name, "--interim", "--statements", self.out / "statements",
                        "--revenue", self.out / "revenue.csv", "--terms", self.out / "terms.yaml",
                        "--out", self.out / "payouts"]
        self.probe("statement --month exits with", 0, run.records.command(
            "statement", "--month", self.name, "--pool", ",".join(run.fleet.pools), "--out", self.out / "statements"))
        (self.out / "terms.yaml").write_text(f"fee_pct: {FEE_PCT}\nmin_delivery_pct: {MIN_DELIVERY_PCT}\n")

    def pay(self, number: int) -> None:
        revenue = self._enter_revenue()
        for pattern in "*", "*", f"run-{number}":
            self._kill_as_it_writes(pattern)
        rivals = [self.run.tidewell.start("pay", *self.command) for _ in range(2)]
        self.probe("of two at once, one succeeds", True, 0 in [each.wait(COMMAND_TIMEOUT_S) for each in rivals])
        self.probe("one more exits with", 0, self.run.tidewell.run(*self.command))
        self.probe("the runs", [f"run-{each}" for each in range(1, number + 1)],
                   sorted(each.name for each in self.runs.glob("run-*") if each.is_dir()))
        folder = self.runs / f"run-{number}"
        rows = _table(folder / "payouts.csv")
        self.probe(f"rows of run {number} with no page", [],
                   [row for row in rows if not (folder / row["page"]).is_file()])
        self.seen.payouts += [Payout(number, row["id"], row["pool"], row["owner"], _cents(row["amount"]))
                              for row in rows]
        for pool in self.run.fleet.pools:
            own = [each for each in revenue if each.pool == pool]
            fee = sum(_cents(row["fee"]) for row in _table(folder / "summary.csv") if row["pool"] == pool)
            withheld = sum(_cents(row["amount"]) for row in _table(folder / "withheld.csv") if row["pool"] == pool)
            self.seen.closings.append(Closing(number, pool, sum(each.cents for each in own), fee + withheld))
            self.seen.shares += [Share(number, pool, *each) for each in self._shares(pool, own).items()]

    def tamper(self) -> None:
        self._enter_revenue()
        first = self.runs / "run-1"
        saved = (first / "payouts.csv").read_bytes()
        (first / "payouts.csv").write_bytes(b"".join(saved.splitlines(keepends=True)[:-1]))
        self.probe("with a row of run 1 deleted, pay exits with", 2, self.run.tidewell.run(*self.command))
        (first / "payouts.csv").write_bytes(saved)
        first.rename(self.out / "lost")
        self.probe("with run 1 lost, pay exits with", 2, self.run.tidewell.run(*self.command))
        self.probe("it wrote a run all the same", False, first.exists() or (self.runs / f"run-{RUNS + 1}").exists())

    def _enter_revenue(self) -> list[Revenue]:
        """Rows for each quarter-hour with targets, and longer ones that reach into a quarter-hour with none."""
        quarters = sorted({int(each.due) // QUARTER_S * QUARTER_S for each in self.seen.attempts})
        spans = [*((each, each + QUARTER_S) for each in quarters), (quarters[0] - QUARTER_S, quarters[-1] + QUARTER_S)]
        revenue = [Revenue(pool, *span, kind, self.chance.randrange(1, 200_000) * (-1 if kind == "penalty" else 1))
                   for pool in self.run.fleet.pools for span in spans for kind in KINDS]
        (self.out / "revenue.csv").write_text("pool,from,until,kind,amount,currency\n" + "".join(
            f"{each.pool},{stamp(each.start)},{stamp(each.end)},{each.kind},{each.cents / 100:.2f},EUR\n"
            for each in revenue))
        return revenue

    def _kill_as_it_writes(self, pattern: str) -> None:
        """As soon as such a file appears, or a moment later."""
        def files() -> set[Path]:
            return {*self.runs.glob(pattern)}

        before, process = files(), self.run.tidewell.start("pay", *self.command)
        while process.poll() is None and files() <= before:
            time.sleep(0.001)
        time.sleep(self.chance.choice([0, 0, self.chance.uniform(0, 0.5)]))
        process.kill()
        say(f"pay ended with {process.wait()}, and left {sorted(each.name for each in files() - before)}")

    def _issued(self, pool: str, table: str) -> dict[float, list[Cells]]:
        quarters = defaultdict(list)
        for path in (self.out / "statements" / pool).glob(f"{self.name}-*/statement/{table}"):
            for row in _table(path):
                quarters[datetime.fromisoformat(row["start"]).timestamp()].append(row)
        return quarters

    def _shares(self, pool: str, revenue: list[Revenue]) -> dict[str, float]:
        whole, owners = self._issued(pool, "statement.csv"), self._issued(pool, "owners.csv")
        shares: dict[str, float] = defaultdict(float)
        for each in revenue:
            spread, key = KINDS[each.kind]
            quarters = range(each.start, each.end, QUARTER_S)
            weights = [spread(whole[quarter][0]) for quarter in quarters]
            weights = weights if any(weights) else [1] * len(weights)
            for quarter, weight in zip(quarters, weights):
                row, total = whole[quarter][0], sum(map(key, owners[quarter]))
                if total and 100 * float(row["in_band_s"]) >= MIN_DELIVERY_PCT * float(row["requested_s"]):
                    for owner in owners[quarter]:
                        shares[owner["owner"]] += (
                            each.cents * weight / sum(weights) * (1 - FEE_PCT / 100) * key(owner) / total)
        return shares
