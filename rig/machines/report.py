"""Prints where the time of a drill on many machines went, as Markdown tables: report.py HISTORY.

HISTORY has all machines' results in one folder, after `tidewell check --merge`.
"""
import csv
import gzip
import json
import math
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

AFTERMATH_S = 10
SLICE_S = 5
Row = dict[str, str]
Due = tuple[str, float]  # A target, by its pool and its due time.


@dataclass(frozen=True)
class Period:
    name: str
    start_s: float
    end_s: float

    def __contains__(self, at_s: float) -> bool:
        return self.start_s <= at_s < self.end_s

    def __str__(self) -> str:
        return f"{self.name}, {self.start_s:.0f} to {self.end_s:.0f} s"


def rows(file: Path) -> Iterator[Row]:
    with file.open() if file.exists() else gzip.open(f"{file}.gz", "rt") as lines:
        yield from csv.DictReader(lines)


def table(title: str, header: Sequence[object], body: Iterable[Sequence[object]]) -> None:
    print(f"\n{title}\n")
    for row in [header, ["---"] * len(header), *body]:
        print("|", " | ".join(map(str, row)), "|")


def quantiles(values: Iterable[float], shares: Sequence[float], digits: int = 0) -> str:
    ranked = sorted(values)
    picked = [ranked[math.ceil(share * len(ranked)) - 1] for share in shares] if ranked else []
    return ", ".join("never" if math.isinf(value) else f"{value:.{digits}f}" for value in picked)


class Drill:
    """All times are seconds of the scenario, on the operator's clock."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.zero_us = int(next(rows(next(folder.glob("simulators/*.csv"))))["zero_us"])
        self.targets = json.loads((folder / "result.json").read_text())["targets"]
        self.faults: dict[Period, set[str]] = defaultdict(set)
        for event in rows(folder / "events.csv"):
            start_s, end_s = (round(self.at(event[edge]), 1) for edge in ("start_us", "end_us"))
            self.faults[Period(event["do"], start_s, end_s)].update(event["node"].split())
        self.ahead_us = self.clock_offsets()

    def at(self, micros: str) -> float:
        return (int(micros) - self.zero_us) / 1e6

    def proposed_at(self, revision: Row) -> float:
        return self.at(revision["proposed_us"]) - self.ahead_us[revision["node"]] / 1e6

    def clock_offsets(self) -> dict[str, int]:
        readings = sorted(rows(self.folder / "clocks.csv"), key=lambda reading: -int(reading["error_us"]))
        return {reading["node"]: int(reading["ahead_us"]) for reading in readings}

    def periods(self) -> list[Period]:
        calm_from = min(target["at_s"] for target in self.targets)
        periods = []
        for fault in sorted(self.faults, key=lambda fault: fault.start_s):
            after = Period("after it", fault.end_s, fault.end_s + AFTERMATH_S)
            periods += [Period("calm", calm_from, fault.start_s), fault, after]
            calm_from = after.end_s
        periods.append(Period("calm", calm_from, max(target["at_s"] for target in self.targets) + 1))
        return [period for period in periods if period.end_s - period.start_s >= SLICE_S]


def requests(drill: Drill) -> None:
    due: dict[tuple[str, str], Due] = {}
    sent: dict[Due, float] = {}
    proposed: dict[Due, float] = {}
    answered: dict[Due, float] = {}
    for attempt in rows(drill.folder / "operator.csv"):
        key = due[attempt["pool"], attempt["seq"]] = attempt["pool"], round(drill.at(attempt["due_us"]), 1)
        sent.setdefault(key, drill.at(attempt["sent_us"]))
        if attempt["answer"] == "accepted":
            answered[key] = min(answered.get(key, math.inf), drill.at(attempt["answered_us"]))
    for revision in rows(drill.folder / "epochs.csv"):
        target = due.get((revision["pool"], revision["seq"]))
        if target and revision["revision"] == "0" and revision["shard"] in ("", "-1"):
            proposed.setdefault(target, drill.proposed_at(revision))

    def line(period: Period) -> list[object]:
        targets = [target for target in drill.targets if target["at_s"] in period]
        keys = [(target["pool"], target["at_s"]) for target in targets]
        steps = [[1000 * (step.get(key, math.inf) - key[1]) for key in keys] for step in (sent, proposed, answered)]
        steps.append([float(target["dispatch_ms"] or 0) for target in targets])
        rates = [f"{100 * fmean(target[score] for target in targets):.1f}" for score in ("accepted", "delivered")]
        return [period, *rates, *(quantiles(step, (0.5, 0.9, 0.99)) for step in steps)]

    table(
        "A target's way, in ms from its due time: the median, 90% and 99%.",
        ["period", "accepted, %", "delivered, %", "sent", "proposed", "answered", "last command at its unit"],
        map(line, drill.periods()),
    )


def machines(drill: Drill, kind: str) -> None:
    usage = [list(rows(file)) for file in sorted(drill.folder.glob(f"{kind}*.usage.csv"))]

    def line(period: Period) -> list[object]:
        spans = [[row for row in machine if drill.at(row["until_s"] + "000000") - 1 in period] for machine in usage]

        def each(*columns: str, scale: float = 1) -> str:
            means = [scale * fmean(sum(float(row[name]) for name in columns) for row in span) for span in spans]
            return quantiles(means, (0.5, 1), 1)

        busy = ("user_s", "nice_s", "system_s", "irq_s", "softirq_s")
        cores = [each("process_s"), each(*busy), each("steal_s"), each("idle_s", "iowait_s"), each("queued_s")]
        others = [each("disk_busy_s", scale=100), each("sent_bytes", scale=8e-6), each("resident_bytes", scale=1e-9)]
        return [period, *cores, each("busiest_thread_s"), *others]

    table(
        f"What each {kind}'s machine did: the median machine, and the highest.",
        ["period", "its process, cores", "all work, cores", "kept back by the host", "idle",
         "threads that wait for a core", "busiest thread", "disk busy, %", "sent, Mbit/s", "resident, GB"],
        map(line, drill.periods()),
    )


def stages(drill: Drill) -> None:
    periods = drill.periods()
    cores: dict[str, list[float]] = defaultdict(lambda: [0.0] * len(periods))
    for file in drill.folder.glob("node-*.stages.csv"):
        for row in rows(file):
            end_s = drill.at(row["until_us"])
            for index, period in enumerate(periods):
                shared_s = max(0.0, min(end_s, period.end_s) - max(end_s - SLICE_S, period.start_s))
                used_s = int(row["cpu_ms"]) / 1000 * shared_s / SLICE_S
                cores[row["stage"]][index] += used_s / (period.end_s - period.start_s)
    ranked = sorted(cores.items(), key=lambda stage: -sum(stage[1]))
    ranked.append(("all", [sum(column) for column in zip(*cores.values())]))
    body = ([stage, *(f"{share:.1f}" for share in shares)] for stage, shares in ranked)
    table("Busy cores of all nodes, by stage.", ["stage", *periods], body)


def takeovers(drill: Drill) -> None:
    logs: dict[tuple[str, str], list[tuple[float, str]]] = defaultdict(list)
    for revision in rows(drill.folder / "epochs.csv"):
        logs[revision["pool"], revision["shard"]].append((drill.proposed_at(revision), revision["node"]))
    body = []
    for fault, lost in drill.faults.items():
        by_heir: dict[str, list[float]] = defaultdict(list)
        for revisions in logs.values():
            before = [revision for revision in revisions if revision[0] < fault.start_s]
            after = [revision for revision in revisions if revision[0] >= fault.start_s and revision[1] not in lost]
            if before and after and max(before)[1] in lost:
                at_s, heir = min(after)
                by_heir[heir].append(at_s - fault.start_s)
        for heir, times in sorted(by_heir.items()):
            body.append([fault, heir, len(times), quantiles(times, (0.5, 0.9, 1), 1)])
    table("Takeovers, in s from the fault to a first revision.", ["fault", "node", "logs", "half, 90%, the last"], body)


if __name__ == "__main__":
    history = Drill(Path(sys.argv[1]))
    requests(history)
    takeovers(history)
    for role in ("node", "simulator", "operator"):
        machines(history, role)
    stages(history)
