"""Promises that a target is met, or that the operator is told in time."""
from bisect import bisect_left, bisect_right
from itertools import pairwise
from math import inf

from ..history import KEEP_S, RAMP_DOWN_S, Attempt, History, Notice, Revision, Sample, Span
from .cases import (CUTS, KILLS, WARNINGS, Cases, accepted, faults, firsts_of_targets, grouped, kept_until, own_stall,
                    replicas, said_at, same_kw, stopped, with_keeps_as_asked, without_repeats)

DEADLINE_S = 4
LAST_CALL_S = 0.35
LOGGING_S = 1
# Once a second, from a node that may be starved for 300 ms.
HEARTBEAT_S = 1.3
# For a commit to reach every replica.
SPREAD_S = 0.5
# From the end of the ramp until every setpoint is zero: as 0.4.0 promised, and as the docs allow now.
LAST_LOAD_S = 30
# For a fleet to come back from its full power: a period, and the slowest unit's command gap and settling.
RETURN_S = 12
# For a listener to give up on a silent stream, and to open another.
REDIAL_S = 6
# How far back a stream with no Last-Event-ID starts.
FRESH_STREAM_S = 10
RESTARTS = {"rolling_restart", "earlier_release"}


def band_kw(history: History, pool: str, target_kw: float) -> float:
    sold_kw = next(each.sold_kw for each in history.pools if each.name == pool)
    return 0.03 * max(abs(target_kw), sold_kw / 10)


def targets(history: History) -> list[Attempt]:
    """The first acceptance of each target that took effect. One that had none counts as never answered."""
    attempts = grouped(history.attempts, lambda each: (each.pool, each.seq))
    taken = []
    for first in firsts_of_targets(history):
        tried = [each if each.answer == "accepted" else each._replace(answered=inf)
                 for each in attempts.get((first.pool, first.seq), []) if same_kw(each.target_kw, first.target_kw)]
        if tried:
            taken.append(min(tried, key=lambda each: each.answered)._replace(
                epoch=first.epoch, scheduled_kw=first.scheduled_kw))
    return taken


def samples_of(history: History, pool: str, start: float, end: float) -> list[Sample]:
    first = bisect_left(history.samples, start, key=lambda each: each.at)
    last = bisect_right(history.samples, end, key=lambda each: each.at)
    return [each for each in history.samples[first:last] if each.pool == pool]


def powers_kw(history: History, pool: str, start: float, end: float) -> list[float]:
    return [each.true_kw for each in samples_of(history, pool, start, end)]


def reached(history: History, target: Attempt, by: float = inf) -> bool:
    powers = powers_kw(history, target.pool, target.due, min(by, target.due + DEADLINE_S))
    band = band_kw(history, target.pool, target.target_kw)
    return bool(powers) and min(powers) <= target.sum_kw + band and max(powers) >= target.sum_kw - band


def can_be_warned(history: History, target: Attempt) -> bool:
    """
    Not if all who are known to have had it were lost before its deadline. That is its proposer and, if it was accepted
    in time, some majority. A node that was down before the target was sent is not of that majority.
    """
    def stops(span: Span) -> bool:
        outlasts = target.due if span.fault in KILLS else deadline - LAST_CALL_S
        return span.fault in KILLS | {"pause"} and span.earliest < deadline and span.end > outlasts

    deadline = target.due + DEADLINE_S
    down = {node for span in history.spans if stops(span) for node in span.nodes}
    lost = {node for span in history.spans if stops(span) and span.start > target.due for node in span.nodes}
    proposers = {each.node for each in history.revisions if each[:3] == (target.pool, target.epoch, 0)}
    counted = lost if target.answered < deadline else down
    return not proposers <= lost or len(counted) <= replicas(history, target.due) // 2


def allocated_short(history: History) -> list[Attempt]:
    """In a pool that had shards throughout, their first allocations must sum to the target too."""
    def outside(first: Revision, allocated_kw: float) -> bool:
        return abs(allocated_kw - first.target_kw - first.scheduled_kw) > band_kw(history, first.pool, first.target_kw)

    whole = {each.pool for each in history.commands if each.shard < 0}
    shares = grouped((each for each in history.shard_revisions if each.revision == 0), lambda each: each[:2])
    short = {(each.pool, each.epoch) for each in history.revisions if each.revision == 0 and (
        outside(each, each.allocated_kw)
        or each.pool not in whole and outside(each, sum(share.allocated_kw for share in shares.get(each[:2], []))))}
    return [target for target in targets(history) if (target.pool, target.epoch) in short]


def missed(history: History) -> list[Attempt]:
    return [target for target in targets(history) if not reached(history, target)]


def excused(history: History) -> list[Attempt]:
    """The targets that were owed a notice, and could not have it in time."""
    return [each for each in sorted({*allocated_short(history), *missed(history)}) if not can_be_warned(history, each)]


def _warned(history: History, owed: list[Attempt], within_s: float) -> Cases:
    warnings = grouped((each for each in without_repeats(history.notices) if each.kind in WARNINGS),
                       lambda each: (each.pool, each.seq))
    for target in owed:
        first = min(warnings.get((target.pool, target.seq), []), key=lambda each: each.received, default=None)
        yield (first is not None and first.received - target.due <= within_s,
               (target, "first notice", first, own_stall(history, target.due, target.due + DEADLINE_S)))


def revisions_add_up(history: History) -> Cases:
    """A shard's too, within its pool's band."""
    wholes_kw = {each[:2]: each.target_kw for each in history.revisions if each.revision == 0}
    for each in history.revisions + history.shard_revisions:
        gap_kw = each.allocated_kw + each.held_kw + each.short_kw - each.target_kw - each.scheduled_kw
        whole_kw = each.target_kw if each.shard < 0 else wholes_kw.get(each[:2], each.target_kw)
        yield abs(gap_kw) <= band_kw(history, each.pool, whole_kw), each


def short_allocations_are_told(history: History) -> Cases:
    return _warned(history, [each for each in allocated_short(history) if can_be_warned(history, each)], DEADLINE_S)


def misses_are_told(history: History) -> Cases:
    return _warned(history, [each for each in missed(history) if can_be_warned(history, each)], DEADLINE_S)


def calm_targets_are_reached(history: History) -> Cases:
    """All within what was sold, under a third of the fleet's power, unless one beyond that came just before."""
    sold_kw, taken = {pool.name: pool.sold_kw for pool in history.pools}, targets(history)
    beyond = [each for each in taken if abs(each.sum_kw) > sold_kw[each.pool]]
    for target in taken:
        if any(calm.start < target.due < calm.end - DEADLINE_S for calm in history.calms) and not any(
                each.pool == target.pool and 0 <= target.due - each.due < RETURN_S for each in beyond):
            powers = powers_kw(history, target.pool, target.due, target.due + DEADLINE_S)
            yield reached(history, target), (target, [round(kw) for kw in powers[::3]],
                                             own_stall(history, target.due, target.due + DEADLINE_S))


def excused_are_told_late(history: History) -> Cases:
    return _warned(history, excused(history), inf)


def held_targets_are_told_or_dropped(history: History) -> Cases:
    """No pause excuses these, since no node had them before it. One that took effect counts, whatever its answer."""
    attempts = grouped(history.attempts, lambda each: (each.pool, each.seq, each.target_kw))
    firsts = {(each.pool, each.seq): each for each in firsts_of_targets(history)}
    for held in history.held:
        attempt, first = attempts[held[:3]][0], firsts.get(held[:2])
        if first is None or not same_kw(first.target_kw, held.target_kw) or reached(history, attempt):
            yield True, held
        else:
            for kept, evidence in _warned(history, [attempt._replace(epoch=first.epoch)], DEADLINE_S):
                yield kept, (held.how, evidence)


def streams_have_a_heartbeat(history: History) -> Cases:
    for silence in history.silences:
        if not stopped(history, *silence):
            yield silence.end - silence.start <= HEARTBEAT_S, (silence, own_stall(history, silence.start, silence.end))


def _could_be_logged(history: History, notice: Notice) -> bool:
    """Its node was neither cut off nor stopped from the raising until the pool had shown that it took entries."""
    shown = min((each.answered for each in accepted(history)
                 if each.pool == notice.pool and each.due > said_at(notice) + LOGGING_S), default=said_at(notice))
    return not any(notice.node in span.nodes and span.fault in KILLS | CUTS | {"pause", "rolling_restart"}
                   for span in faults(history, said_at(notice), shown))


def notices_are_recorded(history: History) -> Cases:
    """Each repeat too, unless its seq never took effect."""
    logged, taken = set(history.logged_notices), {(each.pool, each.seq) for each in history.revisions}
    for key, copies in grouped(history.notices, lambda each: (each.pool, each.epoch, each.kind, each.repeat)).items():
        owed = (each for each in copies if (each.pool, each.seq) in taken or each.epoch and each.seq is None)
        found = key in logged
        if found or any(_could_be_logged(history, each) for each in owed):
            yield found, [each for each in copies if each.listener == "steady"]


def silence_ends_at_zero(history: History) -> Cases:
    """After its last target a pool says that the operator is silent, and comes to rest."""
    for pool, taken in grouped(targets(history), lambda each: each.pool).items():
        last = max(taken, key=lambda each: each.epoch)
        told = [each.received - last.due for each in history.notices
                if (each.pool, each.epoch, each.kind) == (pool, last.epoch, "operator_silent")]
        final_kw = next(each.true_kw for each in reversed(history.samples) if each.pool == pool)
        yield bool(told) and abs(final_kw) <= band_kw(history, pool, 0), (last, "told after", told, "ends at", final_kw)


def setpoints_end(history: History) -> Cases:
    for pool, taken in grouped(targets(history), lambda each: each.pool).items():
        last = max(taken, key=lambda each: each.epoch)
        late = [each for each in history.rows if each.pool == pool and each.setpoint_w
                and each.proposed > last.due + KEEP_S + RAMP_DOWN_S + LAST_LOAD_S + SPREAD_S]
        yield not late, (last, len(late), late[-1:])


def silence_is_true(history: History) -> Cases:
    taken, datings = accepted(history), (history, with_keeps_as_asked(history))
    for notice in history.verdicts:
        if notice.kind == "operator_silent":
            said = said_at(notice)
            fresh = [each for each in taken if each.pool == notice.pool and not each.outdated
                     and each.answered < said - SPREAD_S
                     and all(kept_until(dated, each) > said + SPREAD_S for dated in datings)]
            yield not fresh, (notice, "though this was accepted:", fresh[-1:])


def streams_resume_exactly(history: History) -> Cases:
    """
    A listener that keeps hanging up gets the same sequence from each node as one that stays.
    Only its first stream may leave any out: those that were raised too long before it began.
    """
    streams = grouped(history.notices, lambda each: (each.listener, each.node))
    for node in {node for _, node in streams}:
        steady = streams.get(("steady", node), [])
        places = {each.event_id: place for place, each in enumerate(steady)}
        for earlier, later in pairwise(streams.get(("fitful", node), [])):
            same_process = earlier.event_id.rpartition("-")[0] == later.event_id.rpartition("-")[0]
            if same_process and earlier.event_id in places and later.event_id in places:
                start, end = places[earlier.event_id], places[later.event_id]
                owed_from = later.fresh_since - FRESH_STREAM_S if later.fresh_since else -inf
                missed = [each for each in steady[start + 1:end] if each.raised >= owed_from]
                yield start < end and not missed, (earlier, later, "missed", missed[:1])


def streams_agree(history: History) -> Cases:
    """
    What a node put on one is on the other, unless the node was stopped, or the record ended, just then.
    A starting node may hear its peers between the two, so that only one has a warning bare.
    """
    def said(each: Notice) -> tuple[object, ...]:
        which = each.node, each.pool, each.raised
        return which if which in bare else (each.node, *each[3:7], *each._replace(fresh_since=None)[8:])

    notices = [each for each in history.notices if each.listener == "steady"]
    warnings = [each for each in history.verdicts if each.kind not in ("met", "restored", "unproved")]
    bare = {(each.node, each.pool, each.raised) for each in notices + warnings
            if (each.epoch, each.kind) == (0, "unconfirmed") and "has not heard its peers" in each.cause}
    for stream, other in (notices, {*map(said, warnings)}), (warnings, {*map(said, notices)}):
        for each in stream:
            near = faults(history, each.received - SPREAD_S, each.received + REDIAL_S)
            if said(each) in other or each.received + REDIAL_S < history.samples[-1].at and not any(
                    each.node in span.nodes and span.fault in KILLS | RESTARTS for span in near):
                yield said(each) in other, each


def only_own_pools_are_streamed(history: History) -> Cases:
    own = {pool.name for pool in history.pools}
    for notice in history.notices:
        yield notice.pool in own, notice
