"""Promises about true power after a target's own deadline."""
from collections.abc import Iterator
from itertools import groupby
from math import inf

from ..history import Attempt, History
from .cases import KILLS, Cases, grouped, own_stall
from .notices import DEADLINE_S, band_kw, powers_kw, targets

MAX_STRAY_SHARE = 0.01


def _in_force(taken: list[Attempt], start: float, end: float) -> list[Attempt]:
    ends = [*(each.due for each in taken[1:]), inf]
    return [each for each, replaced in zip(taken, ends) if each.due <= end and replaced >= start]


def outside_corridor(history: History, taken: list[Attempt], at: float, true_kw: float) -> bool:
    """The targets are one pool's, in their order."""
    bounds = [each.sum_kw + sign * band_kw(history, each.pool, each.target_kw)
              for each in _in_force(taken, at - DEADLINE_S, at) for sign in (-1, 1)]
    return not bounds or not min(bounds) <= true_kw <= max(bounds)


def targets_by_pool(history: History) -> dict[str, list[Attempt]]:
    """With the epochs that carry a target on while the schedule moves."""
    carried = [Attempt(each.pool, each.seq, each.target_kw, each.proposed, each.proposed, each.proposed, each.node,
                       "accepted", each.epoch, 200, "carried on", each.scheduled_kw)
               for each in history.revisions if each.revision == 0 and each.carried_on]
    return grouped(sorted(targets(history) + carried, key=lambda each: each.epoch), lambda each: each.pool)


def _lapses(history: History, taken: list[Attempt]) -> Iterator[tuple[float, float]]:
    """The times for which power stayed outside the corridor for longer than a deadline."""
    samples = (each for each in history.samples if each.pool == taken[0].pool and each.at > taken[0].due)
    for is_outside, stretch in groupby(samples, lambda each: outside_corridor(history, taken, each.at, each.true_kw)):
        times = [each.at for each in stretch]
        if is_outside and times[-1] - times[0] > DEADLINE_S:
            yield times[0], times[-1]


def _heard_again(history: History, node: int, after: float) -> float:
    """A process that has been started cannot be reached until its stream has a first heartbeat."""
    return min((each.start for each in history.silences if each.node == node and each.start > after), default=after)


def _told_otherwise(history: History, pool: str, start: float) -> bool:
    """A target was not accepted, every stream fell silent, or the pool still ran a release with no such promise."""
    periods = grouped((each for each in history.attempts
                       if each.pool == pool and abs(each.due - start) <= DEADLINE_S), lambda each: each.due)
    down = {node for span in history.spans if span.fault in KILLS | {"pause"} for node in span.nodes
            if span.earliest < start + DEADLINE_S and _heard_again(history, node, span.end) > start + DEADLINE_S}
    return (any(all(each.answer != "accepted" for each in attempts) for attempts in periods.values())
            or len(down) >= next(each.replicas for each in history.pools if each.name == pool)
            or any(span.fault == "earlier_release" and start < span.end for span in history.spans))


def _winds_down(history: History, last: Attempt, start: float, end: float) -> bool:
    """The operator was told earlier that this target is given up, and power lies between it and none."""
    low_kw, high_kw = sorted([last.scheduled_kw, last.sum_kw])
    band = band_kw(history, last.pool, 0)
    return (any((each.pool, each.seq, each.kind) == (last.pool, last.seq, "operator_silent") and each.received < start
                for each in history.notices)
            and all(low_kw - band <= kw <= high_kw + band for kw in powers_kw(history, last.pool, start, end)))


def lapses_are_told(history: History) -> Cases:
    for pool, taken in targets_by_pool(history).items():
        for start, end in _lapses(history, taken):
            near = {each.epoch for each in _in_force(taken, start - DEADLINE_S, start + DEADLINE_S)}
            told = [each for each in history.notices
                    if each.pool == pool and each.epoch in near and each.received >= start - DEADLINE_S]
            in_time = any(each.received <= start + DEADLINE_S for each in told)
            last = _in_force(taken, start, start)[-1]
            if in_time or not (_told_otherwise(history, pool, start) or _winds_down(history, last, start, end)):
                yield in_time, (pool, start, end, told[:1], own_stall(history, start, start + DEADLINE_S))


def winding_down_does_not_stray(history: History) -> Cases:
    for pool in history.pools:
        last = max((each for each in targets(history) if each.pool == pool.name), key=lambda each: each.epoch)
        powers = powers_kw(history, pool.name, last.due + DEADLINE_S, inf)
        outward = [kw if last.target_kw > 0 else -kw for kw in powers]
        for where, stray_kw in ("beyond the target", max(outward) - abs(last.target_kw)), ("past zero", -min(outward)):
            yield stray_kw < MAX_STRAY_SHARE * pool.sold_kw, (where, stray_kw, "of", pool.sold_kw, last)
