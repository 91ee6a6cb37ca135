"""What the audit saw. Times are seconds of Unix time on the audit's own clock, which never steps."""
import csv
import gzip
import json
import time
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple, get_args, get_type_hints

SAMPLE_S = 0.1
# What each sync takes on a slow disk.
SLOW_SYNC_S = 1.5
# Of each step in an energy schedule.
RAMP_S = 12
# In place of an HTTP status.
NOT_SENT, NO_ANSWER = -1, -2
# The defaults of `keep_target_ms` and `ramp_down_ms`.
KEEP_S, RAMP_DOWN_S = 10, 4
OWNER_PREFIX = "owner-"
# The kinds of `--agents` that save notes.
WITH_NOTES = {"notes", "undated"}
# What one record says after a blip of the unit's counter.
BLIP_W = 200_000_000
# The columns of availability.csv that a report fills, and how much of each minute's end they are taken from.
STATE_COLUMNS = ["state", "baseline_w", "charge_pct", "discharge_limit_w", "charge_limit_w"]
MINUTES_END_S = 12
_ORIGIN_S = time.time() - time.monotonic()


def now() -> float:
    return _ORIGIN_S + time.monotonic()


def stamp(at: float) -> str:
    return datetime.fromtimestamp(at, UTC).isoformat(timespec="seconds")


def fields(text: str) -> dict[str, str]:
    """The lines of a checkpoint or a link."""
    return dict(line.split(" ", 1) for line in text.splitlines())


def owner_of(unit: str) -> str:
    """As it was enrolled."""
    return f"{OWNER_PREFIX}{unit[-1]}"


class Pool(NamedTuple):
    name: str
    sold_kw: float
    replicas: int
    # As `--agents` has them.
    agents: str = "notes"
    # How long after an instant its latest meter's reading of it is reported.
    oldest_reading_s: float = 0.5


class Node(NamedTuple):
    id: int
    mqtt: str
    first_listed: float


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
    # That of its epoch, once it has been looked up in the record.
    scheduled_kw: float = 0
    outdated: bool = False
    # How long the audit itself took from working out `age_ms` to writing it. No node can see that time.
    unwritten_s: float = 0

    @property
    def sum_kw(self) -> float:
        """What true power must reach, within the band of the target alone."""
        return self.target_kw + self.scheduled_kw


class Trade(NamedTuple):
    """A change to the schedule of the quarter-hour in progress."""
    pool: str
    kw: float
    asked: float
    confirmed: float


class Award(NamedTuple):
    """One that counts from the moment of its loading."""
    pool: str
    up_kw: float
    down_kw: float
    confirmed: float


class Held(NamedTuple):
    """A target that was sent once, to a node that was paused or whose coordinator was."""
    pool: str
    seq: int
    target_kw: float
    how: str


class Silence(NamedTuple):
    """The time from one heartbeat of a notice stream to the next, or to the listener's giving up."""
    node: int
    start: float
    end: float


class Notice(NamedTuple):
    listener: str
    node: int
    event_id: str
    pool: str
    epoch: int
    kind: str
    raised: float
    received: float
    seq: int | None
    kw: float
    repeat: int = 0
    awaiting_meters: bool = False
    cause: str = ""
    least_kw: float | None = None
    most_kw: float | None = None
    as_of: float | None = None
    # When its stream began, if that was asked for with no Last-Event-ID.
    fresh_since: float | None = None
    epoch_unconfirmed: bool = False


class Alarm(NamedTuple):
    """An event of one node's stream of alarms."""
    node: int
    pool: str
    id: int
    severity: str
    cause: str
    ended: bool
    received: float


class LoggedNotice(NamedTuple):
    """A row of the cluster's notices.csv."""
    pool: str
    epoch: int
    kind: str
    repeat: int = 0


class Command(NamedTuple):
    """
    One copy of a command, or of a keep-alive, whose lease stands in `hold_ms`. It could be applied until `expires`,
    which is 0 if it was for another boot.
    """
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
    sender: str
    shard: int
    shard_token: int
    keeps_epoch: int = 0
    keeps_revision: int = 0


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


class Part(NamedTuple):
    """The true power of those units of a pool whose readings can be this old when the next is reported."""
    pool: str
    at: float
    true_kw: float
    age_s: float


class Stall(NamedTuple):
    """The audit was held up, and asked its batteries for the samples of that time afterwards."""
    start: float
    end: float


class UnitEnergy(NamedTuple):
    """All that a battery gave in each direction, by its samples."""
    pool: str
    unit: str
    up_kwh: float
    down_kwh: float


class Trip(NamedTuple):
    pool: str
    unit: str
    at: float
    nameplate_kw: float


class Span(NamedTuple):
    """A fault that certainly held from start to end, and not before earliest. A partition's nodes form one side."""
    fault: str
    nodes: list[int]
    earliest: float
    start: float
    end: float


class Reading(NamedTuple):
    """The epochs that a node listed when it was asked for a pool's revisions."""
    pool: str
    node: int
    asked: float
    epochs: list[int]


class RowReading(NamedTuple):
    """The outcome of each command proposed since some time, by "unit epoch revision", as one node listed them."""
    pool: str
    node: int
    asked: float
    since: float
    outcomes: dict[str, str]


class Chore(NamedTuple):
    """A command that was run beside the faults."""
    command: str
    start: float
    end: float
    code: int


class Keep(NamedTuple):
    """A change of `keep_target_ms`. Earlier histories do not say when it was asked for."""
    pool: str
    keep_s: float
    confirmed: float
    asked: float = 0


class Resize(NamedTuple):
    """A change of `replicas` in the audit's pools."""
    replicas: int
    asked: float
    done: float


class Calm(NamedTuple):
    """A time in which no node, unit or link had a fault, nor just before."""
    start: float
    end: float


class Removal(NamedTuple):
    """The node was still a member at `after`."""
    node: int
    after: float


class Report(NamedTuple):
    """One that was sent near the end of a minute. It is `linked` if it went to every holder."""
    pool: str
    unit: str
    sent: float
    linked: bool
    state: str


class Minute(NamedTuple):
    """A row of the cluster's availability.csv."""
    pool: str
    unit: str
    end: float
    state: str


class Second(NamedTuple):
    """A row of the cluster's series.csv, with the bounds of its settled power."""
    pool: str
    start: float
    quality: str
    target_kw: float | None
    scheduled_kw: float | None
    live_kw: float | None
    low_kw: float | None
    high_kw: float | None


class Change(NamedTuple):
    """A row of the cluster's changes.csv."""
    pool: str
    by: str
    subject: str
    name: str
    column: str
    before: str
    after: str


class Suspension(NamedTuple):
    unit: str
    confirmed: float


class Absence(NamedTuple):
    """A unit was taken out of its pool, or from its maker, and came back."""
    unit: str
    asked: float
    back: float


class Departure(NamedTuple):
    """A unit was retired from this pool, or moved out of it."""
    pool: str
    unit: str
    asked: float
    confirmed: float


class Handover(NamedTuple):
    """A unit got a new owner at some moment from earliest to latest."""
    unit: str
    owner: str
    earliest: float
    latest: float


class Setpoint(NamedTuple):
    """One sent by IEC 104. Each has a value of its own, and the valid ones rise."""
    kw: float
    valid: bool
    node: int
    sent: float


class Confirmation(NamedTuple):
    kw: float
    positive: bool
    received: float


class Figure(NamedTuple):
    """A cell of the newest statement or correction. The pool's own have no owner."""
    pool: str
    owner: str
    quarter: float
    column: str
    value: float


class Proof(NamedTuple):
    pool: str
    unit: str
    document: str
    trusted_key: str


class Drain(NamedTuple):
    """What truly empty batteries were told to give, while the others had charge enough for the target."""
    pool: str
    at: float
    target_kw: float
    asked_kw: float


class Orphaning(NamedTuple):
    """Agents died under a steady target, and their inverters kept this load until they reverted."""
    pool: str
    target_kw: float
    kept_kw: float
    died: float
    reverted: float


class Unfenced(NamedTuple):
    """For this time, these units had a `revert_ms` of `never`, and their pool this `unfenced_kw`."""
    units: list[str]
    allowed_kw: float
    start: float
    end: float


class Write(NamedTuple):
    """A setpoint as it reached a maker's API. A release has none."""
    unit: str
    at: float
    watts: int | None


class Payout(NamedTuple):
    """A row of a run's payouts.csv."""
    run: int
    id: str
    pool: str
    owner: str
    cents: int


class Closing(NamedTuple):
    """A pool's month as one run of `pay` had it: the revenue that was entered, and what went to no owner."""
    run: int
    pool: str
    entered_cents: int
    kept_cents: int


class Share(NamedTuple):
    """What the manual's rules give an owner for the month, by the revenue and statements of one run."""
    run: int
    pool: str
    owner: str
    cents: float


class LoggedAlarm(NamedTuple):
    """A row of the cluster's alarms.csv."""
    pool: str
    alarm: str
    severity: str


class Probe(NamedTuple):
    """A question whose right answer was known when it was asked."""
    promise: str
    question: str
    expected: str
    got: str


class Revision(NamedTuple):
    """A row of the cluster's revisions.csv. The shard is -1 in the pool's own."""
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
    shard: int
    scheduled_kw: float = 0
    carried_on: bool = False
    if_heard_kw: float = 0
    unknown_kw: float = 0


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
    owner: str
    impossible: str = ""


@dataclass
class History:
    pools: list[Pool] = field(default_factory=list)
    nodes: list[Node] = field(default_factory=list)
    attempts: list[Attempt] = field(default_factory=list)
    held: list[Held] = field(default_factory=list)
    silences: list[Silence] = field(default_factory=list)
    notices: list[Notice] = field(default_factory=list)
    verdicts: list[Notice] = field(default_factory=list)
    alarms: list[Alarm] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)
    receipts: list[Receipt] = field(default_factory=list)
    samples: list[Sample] = field(default_factory=list)
    spans: list[Span] = field(default_factory=list)
    readings: list[Reading] = field(default_factory=list)
    suspensions: list[Suspension] = field(default_factory=list)
    departures: list[Departure] = field(default_factory=list)
    handovers: list[Handover] = field(default_factory=list)
    trades: list[Trade] = field(default_factory=list)
    setpoints: list[Setpoint] = field(default_factory=list)
    confirmations: list[Confirmation] = field(default_factory=list)
    probes: list[Probe] = field(default_factory=list)
    revisions: list[Revision] = field(default_factory=list)
    shard_revisions: list[Revision] = field(default_factory=list)
    rows: list[Row] = field(default_factory=list)
    logged_notices: list[LoggedNotice] = field(default_factory=list)
    station_revisions: list[Revision] = field(default_factory=list)
    figures: list[Figure] = field(default_factory=list)
    proofs: list[Proof] = field(default_factory=list)
    row_readings: list[RowReading] = field(default_factory=list)
    chores: list[Chore] = field(default_factory=list)
    keeps: list[Keep] = field(default_factory=list)
    resizes: list[Resize] = field(default_factory=list)
    awards: list[Award] = field(default_factory=list)
    absences: list[Absence] = field(default_factory=list)
    calms: list[Calm] = field(default_factory=list)
    removals: list[Removal] = field(default_factory=list)
    reports: list[Report] = field(default_factory=list)
    minutes: list[Minute] = field(default_factory=list)
    # Each open record that a unit had reported of a command under which it then tripped.
    open_records: list[Delivery] = field(default_factory=list)
    unit_energies: list[UnitEnergy] = field(default_factory=list)
    trips: list[Trip] = field(default_factory=list)
    stalls: list[Stall] = field(default_factory=list)
    parts: list[Part] = field(default_factory=list)
    seconds: list[Second] = field(default_factory=list)
    changes: list[Change] = field(default_factory=list)
    logged_alarms: list[LoggedAlarm] = field(default_factory=list)
    drains: list[Drain] = field(default_factory=list)
    orphanings: list[Orphaning] = field(default_factory=list)
    unfenced: list[Unfenced] = field(default_factory=list)
    writes: list[Write] = field(default_factory=list)
    # The record of the pool that is steered through `tidewell gateway`.
    gateway_rows: list[Row] = field(default_factory=list)
    payouts: list[Payout] = field(default_factory=list)
    closings: list[Closing] = field(default_factory=list)
    shares: list[Share] = field(default_factory=list)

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
        return History(**{name: [kind(*row) for row in saved.get(name, [])] for name, kind in kinds.items()})


def read_spans(path: Path) -> list[Span]:
    """Reads a table with `do,node,start_us,end_us`, and perhaps `earliest_us`. Rows that agree are one fault."""
    nodes: dict[tuple[str, str, str, str], list[int]] = {}
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            if row["node"]:
                key = (row["do"], row.get("earliest_us") or row["start_us"], row["start_us"], row["end_us"])
                nodes.setdefault(key, []).append(int(row["node"]))
    return [Span(fault, hit, *(int(us) / 1e6 for us in times)) for (fault, *times), hit in nodes.items()]
