"""Promises about true power after a target's own deadline."""
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from itertools import groupby, pairwise
from math import ceil, inf

from ..history import RAMP_DOWN_S, Attempt, History
from .cases import KILLS, WARNINGS, Cases, faults, grouped, kept_until, own_stall, replicas, said_at, without_repeats
from .notices import DEADLINE_S, band_kw, powers_kw, targets

MAX_STRAY_SHARE = 0.01
CARRIED_ON = "carried on"
# A doubt that only awaits meters is no alarm, and must have become one by then.
ALARM_S = DEADLINE_S + 9


def in_force(taken: list[Attempt], start: float, end: float) -> list[Attempt]:
    first = max(0, bisect_left(taken, start, key=lambda each: each.due) - 1)
    return taken[first:bisect_right(taken, end, key=lambda each: each.due)]


def corridor_bounds_kw(history: History, taken: list[Attempt], at: float) -> list[float]:
    """The targets are one pool's, in their order."""
    return [each.sum_kw + sign * band_kw(history, each.pool, each.target_kw)
            for each in in_force(taken, at - DEADLINE_S, at) for sign in (-1, 1)]


def outside_corridor(history: History, taken: list[Attempt], at: float, true_kw: float) -> bool:
    bounds = corridor_bounds_kw(history, taken, at)
    return not bounds or not min(bounds) <= true_kw <= max(bounds)


def targets_by_pool(history: History) -> dict[str, list[Attempt]]:
    """With the epochs that carry a target on while the schedule moves."""
    carried = [Attempt(each.pool, each.seq, each.target_kw, each.proposed, each.proposed, each.proposed, each.node,
                       "accepted", each.epoch, 200, CARRIED_ON, each.scheduled_kw)
               for each in history.revisions if each.revision == 0 and each.carried_on]
    return grouped(sorted(targets(history) + carried, key=lambda each: (each.due, each.epoch)), lambda each: each.pool)


def as_followed(history: History, taken: list[Attempt]) -> list[Attempt]:
    """The same, where an epoch that began after its target had run out asks only for what the ramp had left of it."""
    followed, ends = [], inf
    for each in taken:
        if each.reason != CARRIED_ON:
            ends = kept_until(history, each)
        share = min(1, max(0, 1 - ceil(each.due - ends) / RAMP_DOWN_S)) if each.due > ends else 1
        followed.append(each._replace(target_kw=share * each.target_kw))
    return followed


def _lapses(history: History, taken: list[Attempt]) -> Iterator[tuple[float, float]]:
    """The times for which power stayed outside the corridor for longer than a deadline."""
    samples = (each for each in history.samples if each.pool == taken[0].pool and each.at > taken[0].due)
    for is_outside, stretch in groupby(samples, lambda each: outside_corridor(history, taken, each.at, each.true_kw)):
        times = [each.at for each in stretch]
        if is_outside and times[-1] - times[0] > DEADLINE_S:
            yield times[0], times[-1]


def _lapses_while_kept(history: History, taken: list[Attempt], less_s: float = 0) -> Iterator[tuple[float, float]]:
    """Each less its last seconds, in the parts for which an operator's target was kept."""
    kept: list[list[float]] = []
    for each in taken:
        if each.reason != CARRIED_ON:
            if not kept or kept[-1][1] < each.due:
                kept.append([each.due, each.due])
            kept[-1][1] = kept_until(history, each)
    for start, end in _lapses(history, taken):
        for since, until in kept:
            if max(start, since) < min(end - less_s, until):
                yield max(start, since), min(end - less_s, until)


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
            or len(down) >= replicas(history, start)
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
            # A node that is behind warns under epoch 0.
            near = {0, *(each.epoch for each in in_force(taken, start - DEADLINE_S, start + DEADLINE_S))}
            told = [each for each in without_repeats(history.notices)
                    if each.pool == pool and each.epoch in near and each.received >= start - DEADLINE_S]
            in_time = any(each.received <= start + DEADLINE_S for each in told)
            last = in_force(taken, start, start)[-1]
            if in_time or not (_told_otherwise(history, pool, start) or _winds_down(history, last, start, end)):
                yield in_time, (pool, start, end, told[:1], own_stall(history, start, start + DEADLINE_S))


def _heard_throughout(history: History, start: float, end: float) -> bool:
    """Some one node's stream had its heartbeats all this time, so the operator raised no alarm of its own."""
    near = (each for each in history.silences if each.end > start and each.start < end)
    beats = grouped(near, lambda each: each.node)
    return any(each[0].start <= start and each[-1].end >= end and all(one.end - one.start < 2 for one in each)
               and all(later.start - earlier.end < 0.1 for earlier, later in pairwise(each)) for each in beats.values())


def lapses_are_told_again(history: History) -> Cases:
    warnings = [each for each in without_repeats(history.verdicts) if each.kind in WARNINGS]
    upgraded = max((span.end for span in history.spans if span.fault == "earlier_release"), default=0)
    for pool, taken in targets_by_pool(history).items():
        for start, end in _lapses_while_kept(history, taken):
            last = in_force(taken, end, end)[-1]
            told = [each for each in warnings if each.pool == pool and start < each.received < end]
            for earlier, later in pairwise([start, *(each.received for each in told), end]):
                if start > upgraded and (later - earlier <= DEADLINE_S
                                         or _heard_throughout(history, later - DEADLINE_S, later)):
                    yield later - earlier <= DEADLINE_S, (last, "no warning from", earlier, "to", later,
                                                          faults(history, earlier, later),
                                                          own_stall(history, earlier, later))
            if start > upgraded and end - start > ALARM_S and _heard_throughout(history, start, start + ALARM_S):
                yield (any(not each.awaiting_meters and each.received <= start + ALARM_S for each in told),
                       (last, "no alarm from", start, told[:3]))


def alarms_are_not_taken_back(history: History) -> Cases:
    """Once a lapse has had its alarm, no repeat says that the meters are expected to show all well, while it lasts."""
    repeats = [each for each in without_repeats(history.verdicts) if each.kind in WARNINGS and each.repeat]
    for pool, taken in targets_by_pool(history).items():
        for start, end in _lapses_while_kept(history, taken, DEADLINE_S):
            told = [each for each in repeats if each.pool == pool and start < said_at(each) < end]
            for earlier, later in pairwise(told):
                if earlier.seq == later.seq and not earlier.awaiting_meters and said_at(later) > start + DEADLINE_S:
                    yield not later.awaiting_meters, ("off its target from", start, "to", end, earlier, later)


def silent_spells(history: History, pool: str) -> Iterator[tuple[Attempt, float]]:
    """Each target that ran out and was ramped down, with the due time of the next."""
    taken = sorted((each for each in targets(history) if each.pool == pool), key=lambda each: each.epoch)
    for last, until in zip(taken, [*(each.due for each in taken[1:]), inf]):
        if until > kept_until(history, last) + RAMP_DOWN_S + DEADLINE_S:
            yield last, until


def winding_down_does_not_stray(history: History) -> Cases:
    for pool in history.pools:
        for last, until in silent_spells(history, pool.name):
            if not any(each.pool == pool.name and each.scheduled_kw and last.due - 1 < each.proposed < until
                       for each in history.revisions):
                powers = powers_kw(history, pool.name, last.due + DEADLINE_S, until)
                outward = [kw if last.target_kw > 0 else -kw for kw in powers]
                for where, stray_kw in [("beyond the target", max(outward) - abs(last.target_kw)),
                                        ("past zero", -min(outward))]:
                    yield stray_kw < MAX_STRAY_SHARE * pool.sold_kw, (
                        where, stray_kw, "of", pool.sold_kw, last, faults(history, last.due, until))
