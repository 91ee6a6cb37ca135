"""Promises about the stream of verdicts, as it is once repeats are dropped."""
from bisect import bisect_left, bisect_right
from collections.abc import Iterator

from ..history import SAMPLE_S, Attempt, History, Notice
from .cases import (CUTS, KILLS, WARNINGS, Cases, faults, grouped, kept_until, own_stall, replicas, said_at,
                    with_keeps_as_asked, without_repeats)
from .notices import DEADLINE_S, SPREAD_S, band_kw, can_be_warned, powers_kw, reached, samples_of, targets
from .power import CARRIED_ON, as_followed, in_force, outside_corridor, targets_by_pool

# A target that was only touched may rightly be called short by meters that lag.
HELD_S = 0.5
# From the deadline to the last word on a target that awaits meters. The docs say 30 s from its due time,
# or 31 if the coordinator is lost.
LAST_WORD_S = 27.5
# As the scores have them.
PLAIN_MISS_BANDS, WARM_UP_S = 1.5, 10
ALARM_AFTER_READINGS_S = 1
SIZE_FACTOR = 2
ABOUT_S = 0.3
# A notice that is older than this came from a stream that was catching up.
FRESH_S = 1


def _has_the_stream(history: History, target: Attempt) -> bool:
    return not any(span.fault == "earlier_release" and target.due < span.end for span in history.spans)


def _said(history: History, kind: str) -> Iterator[tuple[Notice, Attempt, list[Attempt]]]:
    """Each such verdict with its target, and all the targets of its pool. One with no seq speaks of the schedule."""
    for pool, asked in targets_by_pool(history).items():
        for named, taken in (True, asked), (False, as_followed(history, asked)):
            by_epoch = {each.epoch: each for each in taken}
            for verdict in without_repeats(history.verdicts):
                if ((verdict.pool, verdict.kind, verdict.seq is not None) == (pool, kind, named)
                        and (target := by_epoch.get(verdict.epoch))):
                    yield verdict, target, taken


def _keeps_corridor(history: History, taken: list[Attempt], start: float, end: float) -> list[bool]:
    return [not outside_corridor(history, taken, *each[1:]) for each in samples_of(history, taken[0].pool, start, end)]


def every_target_has_one(history: History) -> Cases:
    """Late, if all who had it were lost."""
    heard = grouped(without_repeats(history.verdicts), lambda each: (each.pool, each.seq))
    for target in targets(history):
        if _has_the_stream(history, target):
            first = heard.get((target.pool, target.seq), [])[:1]
            deadline = target.due + DEADLINE_S
            yield (any(each.received <= deadline or not can_be_warned(history, target) for each in first),
                   (target, first, own_stall(history, target.due, deadline)))


def good_news_is_true(history: History) -> Cases:
    """A met target had been reached by then. A restored pool was in its corridor within the last deadline."""
    for verdict, target, _ in _said(history, "met"):
        powers = powers_kw(history, target.pool, target.due, target.due + DEADLINE_S)
        yield reached(history, target, verdict.received + SAMPLE_S), (target, verdict, [round(kw, 1) for kw in powers])
    for verdict, target, taken in _said(history, "restored"):
        start = said_at(verdict) - DEADLINE_S
        yield (any(_keeps_corridor(history, taken, start, verdict.received)),
               (target, verdict, [round(kw) for kw in powers_kw(history, target.pool, start, verdict.received)]))


def shortfalls_are_true(history: History) -> Cases:
    """`short` says that a target will not be met, or is no longer. Doubt is `unconfirmed`."""
    for verdict, target, taken in _said(history, "short"):
        band, deadline = band_kw(history, target.pool, target.target_kw), target.due + DEADLINE_S
        end = max(said_at(verdict), deadline)
        held_s, ever_s = (SAMPLE_S * sum(abs(kw - target.sum_kw) <= band
                                         for kw in powers_kw(history, target.pool, target.due, until))
                          for until in (deadline, end))
        is_verdict = not verdict.repeat or said_at(verdict) <= deadline
        # A later target widens the corridor from its due time, even while no coordinator has had it.
        replaced = (each.pool == target.pool and each.epoch > target.epoch and each.proposed < verdict.raised
                    for each in history.revisions)
        yield ((held_s < HELD_S if is_verdict else not ever_s and not any(replaced))
               or not all(_keeps_corridor(history, taken, end - DEADLINE_S, end)),
               (target, verdict, f"in its band for {held_s:.1f} s", faults(history, target.due - DEADLINE_S, end)))


def shortfalls_have_their_size(history: History) -> Cases:
    """By what power lacked in the last deadline, or in the target's own if this is its verdict."""
    for verdict, target, _ in _said(history, "short"):
        deadline, band = target.due + DEADLINE_S, band_kw(history, target.pool, target.target_kw)
        ends = [max(said_at(verdict), deadline), *[deadline] * (not verdict.repeat)]
        lacks = [[target.sum_kw - kw for kw in powers_kw(history, target.pool, end - DEADLINE_S, end)] for end in ends]
        low, high = sorted([verdict.kw / SIZE_FACTOR, verdict.kw * SIZE_FACTOR])
        yield (verdict.kw != 0 and any(low <= max(each) + band and high >= min(each) - band for each in lacks if each),
               (target, verdict, "power lacked", [(round(min(each)), round(max(each))) for each in lacks if each]))


def sizes_have_true_bounds(history: History) -> Cases:
    """A verdict's size is how far power stays from its target, and a standing one's what lacks at `as_of`."""
    as_asked = with_keeps_as_asked(history)
    for kind in sorted(WARNINGS):
        for verdict, target, taken in _said(history, kind):
            if (verdict.as_of and verdict.least_kw is not None and verdict.most_kw is not None
                    and (verdict.repeat <= 1 or in_force(taken, verdict.raised, verdict.raised) == [target]
                         and verdict.raised < kept_until(as_asked, target))
                    and abs(verdict.received - verdict.raised) < FRESH_S):
                deadline, band = target.due + DEADLINE_S, band_kw(history, target.pool, target.target_kw)
                start, end = ((verdict.as_of - ABOUT_S, verdict.as_of + ABOUT_S) if verdict.repeat > 1
                              else (target.due, deadline))
                lacks = [target.sum_kw - kw for kw in powers_kw(history, target.pool, start, end)]
                if verdict.repeat <= 1:
                    lacks = [0 if min(lacks) < 0 < max(lacks) else min(lacks, key=abs)]
                    # It would have come nearer, had it stood.
                    lacks += [0] * any(target.due < each.due < deadline for each in taken)
                low, high = sorted([verdict.least_kw, verdict.most_kw])
                yield (low - band <= max(lacks) and min(lacks) <= high + band,
                       (target, verdict, "power lacked", [round(each) for each in lacks]))


def waiting_for_meters_ends(history: History) -> Cases:
    """The mark is no alarm, so a last word must follow: in time, unless most replicas were in a fault."""
    heard = grouped(without_repeats(history.verdicts), lambda each: (each.pool, each.seq))
    for target in targets(history):
        verdicts, end = heard.get((target.pool, target.seq), []), target.due + DEADLINE_S + LAST_WORD_S
        if any(each.awaiting_meters and not each.repeat for each in verdicts):
            words = [each for each in verdicts if each.kind in {"met", "unproved", *WARNINGS}
                     and not each.awaiting_meters]
            hit = {node for span in faults(history, target.due, end) if span.fault in KILLS | {"pause"}
                   for node in span.nodes}
            excused = 2 * len(hit) > replicas(history, target.due)
            yield (any(each.received <= end or excused for each in words),
                   (target, verdicts, faults(history, target.due, end), own_stall(history, target.due, end)))


def plain_misses_are_alarmed(history: History) -> Cases:
    """Of targets that were "not known yet": any other has a `met` or an alarm. One not accepted stands for an alarm."""
    awaited = {(each.pool, each.seq) for each in history.verdicts if each.kind == "unproved" or each.awaiting_meters}
    latest_s = {each.name: DEADLINE_S + each.oldest_reading_s + ALARM_AFTER_READINGS_S for each in history.pools}
    accepted = {(each.pool, each.due) for each in history.attempts if each.answer == "accepted"}
    told = [*((each.pool, each.received) for each in history.verdicts
              if each.kind in WARNINGS and not each.awaiting_meters),
            *{(each.pool, each.due) for each in history.attempts} - accepted]
    taken = targets(history)
    warm = min((each.due for each in taken), default=0) + WARM_UP_S
    for target in taken:
        powers = powers_kw(history, target.pool, target.due, target.due + DEADLINE_S)
        if powers and target.due >= warm and (target.pool, target.seq) in awaited:
            off_kw = max(min(powers) - target.sum_kw, target.sum_kw - max(powers))
            yield (off_kw <= PLAIN_MISS_BANDS * band_kw(history, target.pool, target.target_kw)
                   or any(pool == target.pool and -DEADLINE_S <= at - target.due <= latest_s[pool]
                          for pool, at in told),
                   (target, "power stayed off by", off_kw))


def _run_out(history: History, taken: list[Attempt]) -> Iterator[Attempt]:
    """The epochs that began after their target had run out or been dropped. A target of zero is still a target."""
    last = taken[0]
    for each in taken:
        if each.reason != CARRIED_ON:
            last = each
        elif each.due > kept_until(history, last) or last.target_kw and not each.target_kw:
            yield each


def epochs_are_those_of_their_seq(history: History) -> Cases:
    """Only a node that has been kept from the log may warn under an epoch that goes to another, and it says so."""
    upgraded = max((span.end for span in history.spans if span.fault == "earlier_release"), default=0)
    seqs = {(each.pool, each.epoch): each.seq for each in history.revisions}
    run_out = {(each.pool, each.epoch) for taken in targets_by_pool(history).values()
               for each in _run_out(history, taken)}
    for verdict in history.verdicts:
        of_the_schedule = verdict.seq is None and verdict.repeat > 1 and (verdict.pool, verdict.epoch) in run_out
        if verdict.epoch and not of_the_schedule:
            near = faults(history, said_at(verdict) - 2 * DEADLINE_S, verdict.received)
            lonely = any(span.fault in KILLS | CUTS | {"pause"} and (verdict.node in span.nodes or len(span.nodes) > 1)
                         for span in near)
            yield (seqs.get((verdict.pool, verdict.epoch)) == verdict.seq
                   or lonely and verdict.kind == "unconfirmed" and verdict.seq is not None
                   and (verdict.epoch_unconfirmed or verdict.received < upgraded)), (verdict, near)


def dropping_repeats_loses_no_warning(history: History) -> Cases:
    """One that is dropped is of the same target as its twin, and a warning that is left came within a deadline."""
    left = without_repeats(history.verdicts)
    twins = {(each.pool, each.epoch, each.kind, each.repeat): each for each in left}
    warnings = grouped((each for each in left if each.kind in WARNINGS), lambda each: each.pool)
    times = {pool: [each.received for each in notices] for pool, notices in warnings.items()}
    for each in history.verdicts:
        if each.kind in WARNINGS and abs(each.received - each.raised) < FRESH_S:
            twin, near = twins[each.pool, each.epoch, each.kind, each.repeat], times[each.pool]
            yield (twin.seq == each.seq and (not each.repeat or bisect_right(near, each.received + SPREAD_S)
                                             > bisect_left(near, each.received - DEADLINE_S))), (each, "twin", twin)
