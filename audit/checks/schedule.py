"""Promises about the energy schedule. The other checks take each epoch's from the record, so it is checked here."""
from collections.abc import Iterator
from itertools import accumulate, pairwise

from ..history import RAMP_S, History, Revision, Trade
from .cases import Cases, grouped
from .notices import targets

# The docs say "at once". This allows for a failover.
LATE_S = 3
ENERGY_SHARE = 0.01


def _traded_kw(trades: list[Trade], at: float) -> float:
    """A change to the quarter-hour in progress starts its ramp at once."""
    steps = zip([0, *(each.kw for each in trades)], trades)
    return sum((trade.kw - before_kw) * min(1, max(0, (at - trade.asked) / RAMP_S)) for before_kw, trade in steps)


def _epochs(history: History, pool: str) -> list[Revision]:
    return [each for each in history.revisions if (each.pool, each.revision) == (pool, 0)]


def dispatched(history: History, pool: str) -> Iterator[tuple[float, float]]:
    """From when each scheduled power held: like its epoch's target, from when that was due."""
    epochs, dues = _epochs(history, pool), {each.epoch: each.due for each in targets(history) if each.pool == pool}
    starts: Iterator[float] = accumulate((dues.get(each.epoch, each.proposed) for each in epochs), max)
    return zip(starts, (each.scheduled_kw for each in epochs))


def epochs_take_up_what_was_traded(history: History) -> Cases:
    for pool, trades in grouped(history.trades, lambda each: each.pool).items():
        doubt_s = LATE_S + max(each.confirmed - each.asked for each in trades)
        for at, scheduled_kw in ((each.proposed, each.scheduled_kw) for each in _epochs(history, pool)):
            bounds_kw = [_traded_kw(trades, moment) for moment in (at - doubt_s, at, at + 1)]
            yield min(bounds_kw) - 0.001 <= scheduled_kw <= max(bounds_kw) + 0.001, (pool, at, scheduled_kw, bounds_kw)


def scheduled_energy_is_stated(history: History) -> Cases:
    for pool in {each.pool for each in history.trades}:
        for way, sign in ("up", 1), ("down", -1):
            own_kwh = sum(max(0, sign * kw) * (end - start)
                          for (start, kw), (end, _) in pairwise(dispatched(history, pool))) / 3600
            stated_kwh = sum(each.value for each in history.figures
                             if (each.pool, each.owner, each.column) == (pool, "", f"scheduled_{way}_kwh"))
            yield abs(stated_kwh - own_kwh) <= ENERGY_SHARE * own_kwh, (pool, way, stated_kwh, "own", own_kwh)
