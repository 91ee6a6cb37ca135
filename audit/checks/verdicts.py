"""Promises about the stream of verdicts."""
from ..history import SAMPLE_S, Attempt, History
from .cases import Cases, grouped, own_stall
from .notices import DEADLINE_S, band_kw, can_be_warned, powers_kw, reached, samples_of, targets
from .power import outside_corridor, targets_by_pool

# A target that was only touched may rightly be called short by meters that lag.
HELD_S = 1


def _has_the_stream(history: History, target: Attempt) -> bool:
    return not any(span.fault == "earlier_release" and target.due < span.end for span in history.spans)


def every_target_has_one(history: History) -> Cases:
    heard = grouped(history.verdicts, lambda each: (each.pool, each.epoch))
    for target in targets(history):
        if can_be_warned(history, target) and _has_the_stream(history, target):
            verdicts = sorted(heard.get((target.pool, target.epoch), []), key=lambda each: each.received)
            yield (any(each.seq == target.seq and each.received <= target.due + DEADLINE_S for each in verdicts),
                   (target, verdicts[:1], own_stall(history, target.due, target.due + DEADLINE_S)))


def good_news_is_true(history: History) -> Cases:
    """A met target was reached. A restored pool was in the span of its recent targets within the last deadline."""
    taken = targets(history)
    by_epoch = {(each.pool, each.epoch): each for each in taken}
    heard = grouped(history.verdicts, lambda each: (each.pool, each.epoch, each.kind))
    for (pool, epoch, kind), copies in heard.items():
        target = by_epoch.get((pool, epoch))
        if target and kind == "met":
            powers = powers_kw(history, pool, target.due, target.due + DEADLINE_S)
            yield reached(history, target), (target, copies[0], [round(kw, 1) for kw in powers])
        elif target and kind == "restored":
            for verdict in copies:
                recent = [target, *(each for each in taken
                                    if each.pool == pool and -3 * DEADLINE_S < each.due - verdict.received < 0)]
                bounds_kw = [each.sum_kw + sign * band_kw(history, pool, each.target_kw)
                             for each in recent for sign in (-1, 1)]
                powers = powers_kw(history, pool, min(verdict.raised, verdict.received) - DEADLINE_S, verdict.received)
                yield max(powers) >= min(bounds_kw) and min(powers) <= max(bounds_kw), (target, verdict, powers)


def shortfalls_are_true(history: History) -> Cases:
    """`short` says that a target will not be met, or is no longer. Doubt is `unconfirmed`."""
    heard = grouped((each for each in history.verdicts if each.kind == "short"), lambda each: (each.pool, each.epoch))
    for pool, taken in targets_by_pool(history).items():
        for target in taken:
            if first := min(heard.get((pool, target.epoch), []), key=lambda each: each.received, default=None):
                samples = samples_of(history, pool, first.received - DEADLINE_S, first.received)
                band = band_kw(history, pool, target.target_kw)
                held_s = SAMPLE_S * sum(each.at >= target.due and abs(each.true_kw - target.sum_kw) <= band
                                        for each in samples)
                yield (held_s < HELD_S or any(outside_corridor(history, taken, *each[1:]) for each in samples),
                       (target, first, f"in its band for {held_s:.1f} s"))
