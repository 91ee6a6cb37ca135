"""What the checks have in common."""
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import replace
from typing import TypeVar

from ..history import KEEP_S, Attempt, Command, Delivery, History, Keep, Notice, Receipt, Revision, Row, Span

T = TypeVar("T")
K = TypeVar("K", bound=Hashable)

# A check yields each case that it looked at: whether the promise was kept, and the evidence.
Cases = Iterator[tuple[bool, object]]
Check = Callable[[History], Cases]

KILLS = {"kill", "empty_disk", "old_disk", "torn_write", "flipped_byte", "lost_syncs", "power_loss"}
# What keeps a node from its pool's log.
CUTS = {"partition", "one_way_partition", "link_cut", "full_disk", "hung_disk", "given_up"}
WARNINGS = {"short", "unconfirmed"}
AT_ONCE_S = 0.5


def grouped(items: Iterable[T], key: Callable[[T], K]) -> dict[K, list[T]]:
    groups: dict[K, list[T]] = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return dict(groups)


def accepted(history: History) -> list[Attempt]:
    return [attempt for attempt in history.attempts if attempt.answer == "accepted"]


def firsts_of_targets(history: History) -> list[Revision]:
    """Revision 0 of each epoch, but for those that a pool makes by itself, which have a check of their own."""
    return [each for each in history.revisions if each.revision == 0 and not each.carried_on]


def without_repeats(notices: Iterable[Notice]) -> list[Notice]:
    """What is left to an operator who drops repeats as the docs say, in the order of arrival."""
    firsts: dict[tuple[str, int, str, int], Notice] = {}
    for each in sorted(notices, key=lambda each: each.received):
        firsts.setdefault((each.pool, each.epoch, each.kind, each.repeat), each)
    return list(firsts.values())


def said_at(notice: Notice) -> float:
    """It may have waited for a stream to open, and its node's clock may be an hour off."""
    return notice.raised if 0 < notice.received - notice.raised < 1800 else notice.received


def faults(history: History, start: float, end: float) -> list[Span]:
    """Those of nodes that may have held at some moment of this time."""
    return [span for span in history.spans if span.nodes and span.earliest < end and start < span.end]


def replicas(history: History, at: float) -> int:
    """Of each of the audit's pools. While that changes, the fewer."""
    count = min(pool.replicas for pool in history.pools)
    for resize in history.resizes:
        if resize.asked <= at:
            count = resize.replicas if resize.done <= at else min(count, resize.replicas)
    return count


def stored_records(history: History) -> list[Delivery]:
    """Those that units closed, and each open one that they reported and that is stored since a trip lost it."""
    rows = {(*address(row), row.delivered_w, row.in_force_ms) for row in history.rows}
    cut_short = {address(each): each for each in reversed(history.open_records) if each[:6] in rows}
    return [*history.deliveries, *cut_short.values()]


def _passed_over(history: History, keep: Keep) -> bool:
    """It was replaced at once, so the pool may have got both changes together, and it did not say that it acted."""
    replaced = any(each.pool == keep.pool and 0 < each.confirmed - keep.confirmed < AT_ONCE_S for each in history.keeps)
    return replaced and not any(
        (each.pool, each.kind) == (keep.pool, "operator_silent") and abs(said_at(each) - keep.confirmed) < 4 * AT_ONCE_S
        for each in history.notices)


def kept_until(history: History, target: Attempt) -> float:
    """When it runs out, by `keep_target_ms` as that changes. One that has run out stays out."""
    until = target.due + KEEP_S
    for keep in history.keeps:
        if keep.pool == target.pool and keep.confirmed < until and (
                keep.confirmed < target.due or not _passed_over(history, keep)):
            until = target.due + keep.keep_s if keep.confirmed < target.due else max(
                keep.confirmed, target.due + keep.keep_s)
    return until


def with_keeps_as_asked(history: History) -> History:
    """A change of the keep counts from some moment between its request and its answer. Here it is the first."""
    return replace(history, keeps=[each._replace(confirmed=each.asked or each.confirmed) for each in history.keeps])


def address(item: Command | Delivery | Receipt | Row) -> tuple[str, str, int, int]:
    return item.pool, item.unit, item.epoch, item.revision


def same_kw(one: float, other: float) -> bool:
    return abs(one - other) < 0.0006


def stopped(history: History, node: int, start: float, end: float) -> bool:
    """The node may have been dead or paused at some moment of this time."""
    return any(span.fault in KILLS | {"pause"} and node in span.nodes and span.earliest < end and start < span.end
               for span in history.spans)


def own_stall(history: History, start: float, end: float) -> str:
    """Evidence to go with a breach about time. It excuses nothing."""
    stalls_s = (each.end - each.start for each in history.stalls if each.start <= end and each.end >= start)
    return f"the audit's own longest stall: {max(stalls_s, default=0):.2f} s"
