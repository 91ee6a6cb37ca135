"""What the audit saw. Times are seconds of Unix time on the audit's own clock, which never steps."""
import csv
import gzip
import json
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple, get_args, get_type_hints

_ORIGIN_S = time.time() - time.monotonic()


def now() -> float:
    return _ORIGIN_S + time.monotonic()


class Pool(NamedTuple):
    name: str
    sold_kw: float
    replicas: int


class Attempt(NamedTuple):
    pool: str
    seq: int
    target_kw: float
    due: float
    sent: float
    answered: float
    node: int
    answer: str
    epoch: int
    status: int
    reason: str


class Notice(NamedTuple):
    listener: str
    node: int
    event_id: str
    pool: str
    epoch: int
    kind: str
    received: float


class Command(NamedTuple):
    """One copy of a command. It could be applied until `expires`, which is 0 if it was for another boot."""
    pool: str
    unit: str
    epoch: int
    revision: int
    token: int
    setpoint_w: int
    hold_ms: int
    arrived: float
    handled: float
    expires: float
    outcome: str


class Delivery(NamedTuple):
    pool: str
    unit: str
    epoch: int
    revision: int
    delivered_w: int
    in_force_ms: int
    closed: float


class Receipt(NamedTuple):
    pool: str
    unit: str
    epoch: int
    revision: int
    received: float


class Sample(NamedTuple):
    pool: str
    at: float
    true_kw: float


class Span(NamedTuple):
    """A fault that certainly held from start to end. The nodes of a partition form one side."""
    fault: str
    nodes: list[int]
    start: float
    end: float


class Reading(NamedTuple):
    """The epochs that a node listed when it was asked for a pool's revisions."""
    pool: str
    node: int
    asked: float
    epochs: list[int]


class Suspension(NamedTuple):
    unit: str
    confirmed: float


class Probe(NamedTuple):
    """A question whose right answer was known when it was asked."""
    promise: str
    question: str
    expected: str
    got: str


class Revision(NamedTuple):
    """A row of the cluster's revisions.csv."""
    pool: str
    epoch: int
    revision: int
    seq: int
    target_kw: float
    allocated_kw: float
    held_kw: float
    short_kw: float
    node: int
    proposed: float


class Row(NamedTuple):
    """A row of the cluster's settlement.csv."""
    pool: str
    unit: str
    epoch: int
    revision: int
    token: int
    setpoint_w: int
    hold_ms: int
    delivered_w: int | None
    in_force_ms: int | None
    outcome: str
    proposed: float


@dataclass
class History:
    pools: list[Pool] = field(default_factory=list)
    attempts: list[Attempt] = field(default_factory=list)
    notices: list[Notice] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)
    receipts: list[Receipt] = field(default_factory=list)
    samples: list[Sample] = field(default_factory=list)
    spans: list[Span] = field(default_factory=list)
    readings: list[Reading] = field(default_factory=list)
    suspensions: list[Suspension] = field(default_factory=list)
    probes: list[Probe] = field(default_factory=list)
    revisions: list[Revision] = field(default_factory=list)
    rows: list[Row] = field(default_factory=list)

    def probe(self, promise: str, question: str, expected: object, got: object) -> None:
        self.probes.append(Probe(promise, question, str(expected), str(got)))

    def frozen(self) -> "History":
        return History(**{name: list(rows) for name, rows in vars(self).items()})

    def save(self, folder: Path) -> None:
        (folder / "history.json.gz").write_bytes(gzip.compress(json.dumps(vars(self)).encode(), 1))

    @staticmethod
    def load(folder: Path) -> "History":
        saved = json.loads(gzip.decompress((folder / "history.json.gz").read_bytes()))
        kinds = {name: get_args(hint)[0] for name, hint in get_type_hints(History).items()}
        return History(**{name: [kind(*row) for row in saved[name]] for name, kind in kinds.items()})


def read_spans(path: Path) -> list[Span]:
    """Reads a table with `do,node,start_us,end_us`. Rows of one kind and span are one fault."""
    nodes: dict[tuple[str, float, float], list[int]] = {}
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            if row["node"]:
                key = (row["do"], int(row["start_us"]) / 1e6, int(row["end_us"]) / 1e6)
                nodes.setdefault(key, []).append(int(row["node"]))
    return [Span(fault, hit, start, end) for (fault, start, end), hit in nodes.items()]
