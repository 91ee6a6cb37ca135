"""What the checks have in common."""
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator
from itertools import pairwise
from typing import TypeVar

from ..history import SAMPLE_S, Attempt, Command, Delivery, History, Receipt, Revision, Row

T = TypeVar("T")
K = TypeVar("K", bound=Hashable)

# A check yields each case that it looked at: whether the promise was kept, and the evidence.
Cases = Iterator[tuple[bool, object]]
Check = Callable[[History], Cases]

KILLS = {"kill", "empty_disk", "old_disk", "torn_write", "flipped_byte", "power_loss"}


def grouped(items: Iterable[T], key: Callable[[T], K]) -> dict[K, list[T]]:
    groups: dict[K, list[T]] = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return dict(groups)


def accepted(history: History) -> list[Attempt]:
    return [attempt for attempt in history.attempts if attempt.answer == "accepted"]


def firsts_of_targets(history: History) -> list[Revision]:
    """Revision 0 of each epoch, but for those that a pool with a schedule makes by itself."""
    scheduled = {each.pool for each in history.trades}
    return [each for each in history.revisions
            if each.revision == 0 and not (each.carried_on and each.pool in scheduled)]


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
    first = bisect_left(history.samples, start, key=lambda each: each.at)
    last = bisect_right(history.samples, end, key=lambda each: each.at)
    gaps_s = (later.at - earlier.at for earlier, later in pairwise(history.samples[max(0, first - 1):last + 1]))
    return f"the audit's own longest stall: {max(0, max(gaps_s, default=0) - SAMPLE_S):.2f} s"
