"""The market scores in the statements, against the targets and true power."""
from math import inf
from statistics import correlation, fmean, median, pstdev

from ..history import History, Pool
from .cases import Cases
from .notices import powers_kw, samples_of
from .statements import (QUARTER_S, even_steps, kept_kwh, requests, stated_bounds, stated_sum, true_steps,
                         within_one_day)

ACCEPTED_SHARE = 0.02
# How far a score itself may be off. In a small pool its bounds can span all from 0 to 1.
PJM_POINTS = {"pjm_accuracy": 0.05, "pjm_precision": 0.1}
WINDOW_S, STEP_S = 300, 10
# A second has the target of its middle, and the audit's due times are not quite the cluster's.
MIDDLES_S = 0.4, 0.6


def _unscheduled(history: History) -> list[Pool]:
    return [pool for pool in within_one_day(history) if not any(each.pool == pool.name for each in history.trades)]


def accepted_energy_is_bounded(history: History) -> Cases:
    """
    The channel always reaches to the target, so what was delivered of that is accepted. No more is than was asked
    for, or delivered.
    """
    for pool in _unscheduled(history):
        spells = [(kw, (end - start) / 3600, powers) for kw, start, end in requests(history, pool.name)
                  if (powers := powers_kw(history, pool.name, start, end))]
        for way, sign in ("up", 1), ("down", -1):
            least_kwh = sum(hours * fmean(max(0, min(sign * kw, sign * each)) for each in powers)
                            for kw, hours, powers in spells) - (sign > 0) * kept_kwh(history, pool.name)
            most_kwh = min(sum(max(0, sign * kw) * hours for kw, hours, _ in spells),
                           sum(max(0, sign * kwh) for _, kwh in true_steps(history, pool.name)))
            stated_kwh = stated_sum(history, pool.name, f"de_accepted_{way}_kwh")
            yield ((1 - ACCEPTED_SHARE) * least_kwh - 0.01 <= stated_kwh <= (1 + ACCEPTED_SHARE) * most_kwh + 0.01,
                   (pool, way, stated_kwh, "not within", least_kwh, most_kwh))


def _pjm(history: History, pool: str, quarter: float, middle_s: float) -> dict[str, float]:
    """The means over the quarter's windows in which something was asked."""
    asked, accuracies, precisions = list(requests(history, pool)), [], []
    samples = samples_of(history, pool, -inf, inf)
    responses = [sum(seconds * kw for _, seconds, kw in even_steps(samples, at, at + 1))
                 for at in range(int(quarter), int(quarter) + QUARTER_S + WINDOW_S, STEP_S)]
    count = WINDOW_S // STEP_S
    for first in range(0, QUARTER_S // STEP_S, count):
        signal = [next((kw for kw, start, end in asked if start <= quarter + place * STEP_S + middle_s < end), 0.0)
                  for place in range(first, first + count)]
        if any(signal):
            shifted = [responses[first + shift:][:count] for shift in range(count + 1)]
            accuracies.append(max([0, *(correlation(signal, each) for each in shifted if pstdev(each) > 0.01)]))
            error_kw = sum(abs(got - kw) for got, kw in zip(shifted[0], signal))
            precisions.append(max(0, 1 - error_kw / sum(abs(kw) for kw in signal)))
    return {"pjm_accuracy": fmean(accuracies or [0]), "pjm_precision": fmean(precisions or [0])}


def pjm_scores_are_true(history: History) -> Cases:
    pools = {pool.name for pool in _unscheduled(history)}
    for figure in history.figures:
        if figure.pool in pools and figure.column in ("pjm_accuracy", "pjm_precision"):
            true = [_pjm(history, figure.pool, figure.quarter, middle_s)[figure.column] for middle_s in MIDDLES_S]
            row = [each for each in history.figures if each[:3] == figure[:3]]
            bounds = stated_bounds(row, figure.column)
            nearest = median([*true, bounds.best])
            yield (bounds.hold(nearest) and abs(bounds.best - nearest) <= PJM_POINTS[figure.column],
                   (figure, bounds, "true", true))
