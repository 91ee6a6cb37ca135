"""Promises about the answers to targets."""
from collections.abc import Iterator
from itertools import pairwise
from math import inf

from ..history import NO_ANSWER, NOT_SENT, SLOW_SYNC_S, History, Revision, Span
from .cases import (KILLS, Cases, accepted, faults, firsts_of_targets, grouped, kept_until, own_stall, replicas,
                    same_kw, stopped)

ANSWERS = {200: "accepted", 409: "refused", 422: "refused", 503: "refused", 504: "unknown"}
# A node's proposal times are on its own clock.
CLOCK_OFFSET_S = 0.1
# The docs say "about 3 s".
ANSWER_S = 3.5
# An overtaken target is carried on if no newer one is accepted for this long.
TAKE_UP_S = 1
LAST_COMMAND_S = 1
# A node is listed within this long of being added.
LISTING_S = 10
# The docs give a node 1.4 s and a round trip to notice that it is cut off.
NOTICING_S = 2
# For a restart, a failover and its fence.
AFTERMATH_S = 10
# The docs say "about 300 ms".
RIVALRY_S = 0.6


def accepted_are_recorded(history: History) -> Cases:
    firsts = grouped(firsts_of_targets(history), lambda each: (each.pool, each.seq))
    for attempt in accepted(history):
        found = firsts.get((attempt.pool, attempt.seq), [])
        yield (len(found) == 1 and found[0].epoch == attempt.epoch and same_kw(found[0].target_kw, attempt.target_kw),
               (attempt, found))


def refused_are_not_recorded(history: History) -> Cases:
    attempts = grouped(history.attempts, lambda each: (each.pool, each.seq))
    for first in firsts_of_targets(history):
        tried = attempts.get((first.pool, first.seq), [])
        yield (any(each.answer != "refused" and same_kw(each.target_kw, first.target_kw) for each in tried),
               (first, tried))


def epochs_rise_with_seq(history: History) -> Cases:
    for revisions in grouped(history.revisions, lambda each: each.pool).values():
        for earlier, later in pairwise(sorted(revisions)):
            if later.epoch == earlier.epoch:
                yield later.revision > earlier.revision and later.seq == earlier.seq, (earlier, later)
            else:
                in_order = later.seq == earlier.seq if later.carried_on else later.seq > earlier.seq
                yield later.revision == 0 and in_order, (earlier, later)


def _is_taken_up(history: History, earlier: Revision, later: Revision) -> bool:
    """The earlier was recorded as overtaken by a target that had been sent, moved nothing, and has had its second."""
    return (later.seq == earlier.seq and not earlier.carried_on and earlier.allocated_kw == 0
            and later.proposed - earlier.proposed > TAKE_UP_S - CLOCK_OFFSET_S
            and any(each.pool == earlier.pool and each.seq > earlier.seq
                    and each.sent < earlier.proposed + CLOCK_OFFSET_S for each in history.attempts)
            and not any((row.pool, row.epoch) == (earlier.pool, earlier.epoch) for row in history.rows))


def carried_epochs_keep_the_target(history: History) -> Cases:
    """Only a schedule, a new shard or an overtaken target makes one. It asks for no more than the operator last did."""
    reasons = {each.pool for each in history.trades} | {each.pool for each in history.shard_revisions}
    for firsts in grouped((each for each in history.revisions if each.revision == 0), lambda each: each.pool).values():
        for earlier, later in pairwise(sorted(firsts)):
            if later.carried_on:
                low_kw, high_kw = sorted([0, earlier.target_kw])
                yield ((later.pool in reasons or _is_taken_up(history, earlier, later))
                       and low_kw <= later.target_kw <= high_kw), (earlier, later)


def outdated_is_true(history: History) -> Cases:
    """It is said if a later target had been accepted, and only if one was sent or this one may have run out."""
    for attempts in grouped(history.attempts, lambda each: each.pool).values():
        for each in attempts:
            if each.answer == "accepted":
                later = [other for other in attempts if other.seq > each.seq and other.sent < each.answered]
                replaced = any(other.answer == "accepted" and other.answered < each.sent for other in later)
                old = each.answered > kept_until(history, each) - 1
                blackout = any(len(span.nodes) > 1 for span in faults(history, each.due, each.answered))
                yield (bool(later) or old or blackout if each.outdated else not replaced), each


def near_faults(history: History, sent: float) -> list[Span]:
    """Those that may cost a target which was sent then."""
    return [span for span in faults(history, sent - AFTERMATH_S, sent + ANSWER_S) if span.fault != "earlier_release"]


def sound_clusters_accept(history: History) -> Cases:
    for (_, due), attempts in grouped(history.attempts, lambda each: (each.pool, each.due)).items():
        if not near_faults(history, due):
            yield any(each.answer == "accepted" for each in attempts), (attempts[:3], own_stall(history, due, due + 2))


def chores_succeed(history: History) -> Cases:
    for chore in history.chores:
        if not faults(history, chore.start - AFTERMATH_S, chore.end):
            yield chore.code == 0, chore


def repeats_are_not_conflicts(history: History) -> Cases:
    """Once a target is accepted, no node may call the same seq and value a conflict."""
    taken = grouped(accepted(history), lambda each: (each.pool, each.seq, each.target_kw))
    for attempt in history.attempts:
        if (attempt.pool, attempt.seq, attempt.target_kw) in taken:
            yield attempt.status != 409, attempt


def statuses_match_answers(history: History) -> Cases:
    for attempt in history.attempts:
        if attempt.status > 0:
            yield ANSWERS.get(attempt.status) == attempt.answer, attempt


def answers_come_in_time(history: History) -> Cases:
    """From any node that runs, even one that is cut off."""
    for attempt in history.attempts:
        if attempt.status != NOT_SENT and not stopped(history, attempt.node, attempt.sent, attempt.answered):
            yield (attempt.answered - attempt.sent <= ANSWER_S,
                   (attempt, own_stall(history, attempt.sent, attempt.answered)))


def _periods(history: History, fault: str) -> Iterator[tuple[Span, float, float]]:
    """For each target that was due during such a fault: when, and when it was first accepted."""
    for span in history.spans:
        if span.fault == fault:
            during = (each for each in history.attempts if span.start < each.due < span.end)
            for (_, due), attempts in grouped(during, lambda each: (each.pool, each.due)).items():
                yield span, due, min((each.answered for each in attempts if each.answer == "accepted"), default=inf)


def _majority(history: History, span: Span) -> int:
    return replicas(history, span.start) // 2 + 1


def restarts_cost_no_target(history: History) -> Cases:
    for span, due, taken in _periods(history, "rolling_restart"):
        yield taken < inf, (span, "due", due, own_stall(history, due, due + ANSWER_S))


def acceptance_waits_for_disks(history: History) -> Cases:
    for fault, sync_s in ("slow_disk", SLOW_SYNC_S), ("full_disk", inf), ("hung_disk", inf):
        for span, due, taken in _periods(history, fault):
            if len(span.nodes) >= _majority(history, span):
                yield taken >= min(due + sync_s, span.end), (span, "due", due, "accepted", taken)


def few_bad_disks_delay_nothing(history: History) -> Cases:
    for fault, within_s in ("slow_disk", SLOW_SYNC_S), ("full_disk", ANSWER_S), ("hung_disk", ANSWER_S):
        for span, due, taken in _periods(history, fault):
            if len(span.nodes) < _majority(history, span):
                yield (taken < due + within_s,
                       (span, "due", due, "accepted", taken, own_stall(history, due, due + within_s)))


def confirmed_setpoints_are_recorded(history: History) -> Cases:
    recorded = {each.target_kw for each in history.station_revisions}
    for confirmation in history.confirmations:
        if confirmation.positive:
            yield confirmation.kw in recorded, confirmation


def refused_setpoints_are_not_recorded(history: History) -> Cases:
    recorded = {each.target_kw for each in history.station_revisions}
    for confirmation in history.confirmations:
        if not confirmation.positive:
            yield confirmation.kw not in recorded, confirmation


def lone_setpoints_are_confirmed(history: History) -> Cases:
    """With no fault near, and no other setpoint just before or after. A removed node is no longer a station."""
    confirmed = {each.kw for each in history.confirmations if each.positive}
    valid = [each for each in history.setpoints if each.valid]
    for earlier, each, later in zip(valid, valid[1:], valid[2:]):
        near = near_faults(history, each.sent)
        removed = any(removal.node == each.node and removal.after < each.sent for removal in history.removals)
        if not near and not removed and min(each.sent - earlier.sent, later.sent - each.sent) > RIVALRY_S:
            yield each.kw in confirmed, (each, "after", earlier, own_stall(history, earlier.sent, later.sent))


def setpoints_keep_their_order(history: History) -> Cases:
    """Only valid ones are taken, and one that lay in a paused node's socket never replaces a newer."""
    valid, newest_kw = {each.kw for each in history.setpoints if each.valid}, 0.0
    for first in sorted(each for each in history.station_revisions if each.revision == 0):
        yield first.target_kw in valid and first.target_kw >= newest_kw, (first, "after", newest_kw)
        newest_kw = first.target_kw


def minority_accepts_nothing(history: History) -> Cases:
    first_arrivals = {key: min(each.arrived for each in commands) for key, commands in grouped(
        history.commands, lambda each: (each.pool, each.shard, each.epoch, each.revision)).items()}
    for span in history.spans:
        if "partition" in span.fault and len(span.nodes) < _majority(history, span):
            for attempt in history.attempts:
                if attempt.node in span.nodes and span.start < attempt.due and attempt.answered < span.end:
                    yield attempt.answer != "accepted", (span, attempt)
            for revision in history.revisions + history.shard_revisions:
                if span.start + CLOCK_OFFSET_S < revision.proposed < span.end:
                    arrived = first_arrivals.get((revision.pool, revision.shard, *revision[1:3]), span.end)
                    yield revision.node not in span.nodes or arrived >= span.end, (span, revision)


def minority_refuses(history: History) -> Cases:
    """Once it has had time to notice, it does not leave the operator in doubt."""
    for span in history.spans:
        if "partition" in span.fault and len(span.nodes) < _majority(history, span):
            for each in history.attempts:
                if each.node in span.nodes and span.start + NOTICING_S < each.sent and each.answered < span.end:
                    yield each.answer == "refused" or each.status == NO_ANSWER, (span, each)


def _without_majority(history: History, span: Span) -> list[int]:
    """The nodes that this fault left with too few others, whichever of them replicate a pool."""
    rest = [node.id for node in history.nodes if node.first_listed < span.end + LISTING_S and node.id not in span.nodes]
    side = span.nodes if span.fault == "partition" else rest if span.fault in KILLS | {"pause"} else []
    return side if len(side) < _majority(history, span) else []


def minority_falls_silent(history: History) -> Cases:
    """Not even a command that was rightly committed leaves late."""
    commands = grouped(history.commands, lambda each: each.sender)
    for span in history.spans:
        for node in history.nodes:
            if node.id in _without_majority(history, span) and span.start + LAST_COMMAND_S < span.end:
                sent = [each for each in commands.get(node.mqtt, []) if each.arrived < span.end]
                late = [each for each in sent if each.arrived > span.start + LAST_COMMAND_S]
                if sent:
                    yield not late, (span, len(late), late[-1:], own_stall(history, span.start, span.end))


def reads_are_complete(history: History) -> Cases:
    taken = accepted(history)
    for reading in history.readings:
        owed = {each.epoch for each in taken if each.pool == reading.pool and each.answered < reading.asked}
        missing = owed - set(reading.epochs)
        yield not missing, (reading._replace(epochs=reading.epochs[-1:]), "lacks", sorted(missing))
