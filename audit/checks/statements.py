"""The statements, worked out again from what the audit's own units recorded."""
from bisect import bisect
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import pairwise, product
from math import ceil, inf
from statistics import fmean, median
from typing import NamedTuple

from ..history import BLIP_W, RAMP_DOWN_S, SAMPLE_S, Attempt, Figure, History, Pool, Revision, Sample, owner_of
from .cases import Cases, address, grouped, kept_until, stored_records, with_keeps_as_asked
from .notices import DEADLINE_S, samples_of, targets
from .power import corridor_bounds_kw, in_force, silent_spells, targets_by_pool
from .schedule import dispatched

QUARTER_S, DAY_S = 900, 86_400
WATT_MS_IN_KWH = 3.6e9
# Figures are printed with six decimals.
ROUNDING = 1e-6
# Of all that a pool was paid, by which its owners may differ from it.
SUM_SHARE = 0.005
# How far apart the bounds of energy may be: by a share of all the energy, and by some seconds of each tripped unit's
# nameplate. Without counters no fall is metered. The share of undated counters is the widest of docs/figures.md.
WIDTH_SHARE = {"notes": 0.01, "undated": 0.16, "counters": 0.01, "plain": 0.15}
WIDTH_OF_A_TRIP_S = {"notes": 1.5, "undated": 1.5, "counters": 5, "plain": 5}
# Of the requested time.
IN_BAND_WIDTH_SHARE = {"notes": 0.5, "undated": 0.5, "counters": 0.7, "plain": 0.8}
# Trips widen the bounds far more than they move a figure, and it is the figure that is paid. So it may be off by no
# more than this share of the energy of both directions, of the requested time, and of the requested energy.
PAID_OFF_SHARE = {"notes": 0.01, "undated": 0.01, "counters": 0.02, "plain": 0.04}
# Beyond its true end, a kept setpoint is in doubt for a hold, the slack of its enrolled timer, and a tenth more.
KEPT_IN_DOUBT_S = 20
# The aim for the figure: of its own direction's energy, whatever the agents.
EXACT_SHARE = 0.005
IN_BAND_OFF_SHARE, SHORTFALL_OFF_SHARE = 0.03, 0.01
# Due times are the audit's, and the statement counts whole seconds.
REQUESTED_SHARE = 0.01
WAYS = {"delivered_up_kwh": 1, "delivered_down_kwh": -1}
POOL_COLUMNS = ["metered_up_kwh", "metered_down_kwh", "commands", "without_record"]
REQUESTED_COLUMNS = ["requested_up_kwh", "requested_down_kwh"]
OWNER_COLUMNS = [*POOL_COLUMNS, *REQUESTED_COLUMNS, "requested_s"]


def _scheduled_share(revisions: list[Revision], proposed: float) -> float:
    """By the pool's revisions of one epoch."""
    each = next((each for each in reversed(revisions) if each.proposed <= proposed), revisions[0])
    asked_kw = round(each.target_kw + each.scheduled_kw - each.short_kw, 3)
    return min(1, max(0, each.scheduled_kw / asked_kw)) if asked_kw else 1


def own_sums(history: History) -> dict[tuple[str, str, float, str], float]:
    """Only the list of commands and their times come from the cluster, since some commands never arrive."""
    def add_energy(whose: tuple[str, str, float], kind: str, watt_ms: float) -> None:
        sums[*whose, f"{kind}_{'up' if watt_ms > 0 else 'down'}_kwh"] += abs(watt_ms) / WATT_MS_IN_KWH

    sums: dict[tuple[str, str, float, str], float] = defaultdict(float)
    epoch_sums: dict[tuple[str, float, int], int] = defaultdict(int)
    deliveries = {address(each): each for each in stored_records(history)}
    setpoints_w = {address(each): each.setpoint_w for each in history.commands}
    scheduled = grouped((each for each in history.revisions if each.shard == -1 and each.scheduled_kw),
                        lambda each: (each.pool, each.epoch))
    for row in history.rows:
        quarter, delivery = row.proposed // QUARTER_S * QUARTER_S, deliveries.get(address(row))
        owners = (row.pool, row.owner, quarter)
        for whose in owners, (row.pool, "", quarter):
            sums[*whose, "commands"] += 1
            sums[*whose, "without_record"] += delivery is None
        if delivery and delivery.delivered_w != BLIP_W:
            sums[*owners, "requested_s"] += delivery.in_force_ms / 1000
            revisions = scheduled.get((row.pool, row.epoch))
            share = _scheduled_share(revisions, row.proposed) if revisions else 0
            add_energy(owners, "requested", setpoints_w[address(row)] * delivery.in_force_ms * (1 - share))
            add_energy(owners, "metered", delivery.delivered_w * delivery.in_force_ms)
            epoch_sums[row.pool, quarter, row.epoch] += delivery.delivered_w * delivery.in_force_ms
    for (pool, quarter, _), watt_ms in epoch_sums.items():
        add_energy((pool, "", quarter), "metered", watt_ms)
    return sums


def _less_the_schedule(history: History, pool: str) -> list[Sample]:
    steps = [(0.0, 0.0), *dispatched(history, pool)]
    return [each._replace(true_kw=each.true_kw - steps[bisect(steps, (each.at,)) - 1][1])
            for each in history.samples if each.pool == pool]


def stated_sum(history: History, pool: str, column: str) -> float:
    return sum(each.value for each in history.figures if (each.pool, each.owner, each.column) == (pool, "", column))


class Bounds(NamedTuple):
    low: float
    best: float
    high: float

    def hold(self, true: float) -> bool:
        return self.low <= true <= self.high and self.low <= self.best <= self.high

    @property
    def width(self) -> float:
        return self.high - self.low


def stated_bounds(figures: list[Figure], column: str) -> Bounds:
    return Bounds(*(sum(each.value for each in figures if each.column == column + end)
                    for end in ("_low", "", "_high")))


def _of_pool(history: History, pool: str) -> list[Figure]:
    return [each for each in history.figures if (each.pool, each.owner) == (pool, "")]


def within_one_day(history: History) -> list[Pool]:
    return history.pools if history.samples[0].at // DAY_S == history.samples[-1].at // DAY_S else []


def true_steps(history: History, pool: str) -> Iterator[tuple[bool, float]]:
    """Each step's energy less the schedule, and whether a schedule ran alone then, by the audit's own targets."""
    alone = [(kept_until(history, last) + RAMP_DOWN_S + DEADLINE_S, until)
             for last, until in silent_spells(history, pool)
             if any(each.pool == pool and each.scheduled_kw and last.due < each.proposed < until
                    for each in history.revisions)]
    for earlier, later in pairwise(_less_the_schedule(history, pool)):
        yield (any(start <= earlier.at < end for start, end in alone),
               (earlier.true_kw + later.true_kw) / 2 * (later.at - earlier.at) / 3600)


def kept_kwh(history: History, pool: str, more_s: float = 0) -> float:
    """What inverters gave after their agents had died. No counter has it, so it is in the bounds and is not paid."""
    return sum(each.kept_kw * (each.reverted - each.died + more_s) / 3600
               for each in history.orphanings if each.pool == pool)


def _kept_s(history: History, pool: str) -> float:
    return sum(each.reverted - each.died for each in history.orphanings if each.pool == pool)


def _widest_kwh(history: History, pool: Pool, all_kwh: float) -> float:
    tripped_kw = sum(each.nameplate_kw for each in history.trips if each.pool == pool.name)
    return (WIDTH_SHARE[pool.agents] * all_kwh + WIDTH_OF_A_TRIP_S[pool.agents] * tripped_kw / 3600
            + kept_kwh(history, pool.name, KEPT_IN_DOUBT_S))


def _pools_energy(history: History, pool: Pool) -> Iterator[tuple[str, Bounds, float]]:
    """What is off the schedule while no target stands is no delivery, and is stated apart."""
    steps, figures = list(true_steps(history, pool.name)), _of_pool(history, pool.name)
    for column, sign in WAYS.items():
        yield column, stated_bounds(figures, column), sum(max(0, sign * kwh) for alone, kwh in steps if not alone)
    yield "off_schedule_kwh", stated_bounds(figures, "off_schedule_kwh"), sum(kwh for alone, kwh in steps if alone)


def _counted_energy(history: History, pool: Pool) -> Iterator[tuple[str, Bounds, float]]:
    for what, bounds, true_kwh in _pools_energy(history, pool):
        yield what, bounds, true_kwh - (what == "delivered_up_kwh") * kept_kwh(history, pool.name)


def _owners_energy(history: History, pool: Pool) -> Iterator[tuple[str, Bounds, float]]:
    """Owners who traded a unit are judged together. A schedule's part of a unit's energy has no truth."""
    traded = {name for each in history.handovers for name in (each.owner, owner_of(each.unit))}
    figures = grouped((each for each in history.figures if each.pool == pool.name and each.owner),
                      lambda each: "" if each.owner in traded else each.owner)
    units = grouped((each for each in history.unit_energies if each.pool == pool.name),
                    lambda each: "" if owner_of(each.unit) in traded else owner_of(each.unit))
    if not any(each.pool == pool.name for each in history.trades):
        for owner, owned in units.items():
            true = sum(each.up_kwh for each in owned), sum(each.down_kwh for each in owned)
            for column, true_kwh in zip(WAYS, true):
                yield f"{column} of {owner or traded}", stated_bounds(figures.get(owner, []), column), true_kwh


def paid_energy_is_true(history: History) -> Cases:
    for pool in within_one_day(history):
        for what, bounds, true_kwh in *_pools_energy(history, pool), *_owners_energy(history, pool):
            yield bounds.hold(true_kwh), (pool, what, bounds, "true", true_kwh)
        most_kwh = PAID_OFF_SHARE[pool.agents] * sum(abs(kwh) for _, kwh in true_steps(history, pool.name))
        for what, bounds, true_kwh in _counted_energy(history, pool):
            yield abs(bounds.best - true_kwh) <= most_kwh, (pool, what, bounds.best, "is far from", true_kwh)


def paid_figures_are_exact(history: History) -> Cases:
    """A direction with under a second of what was sold has no case."""
    for pool in within_one_day(history):
        all_kwh = sum(abs(kwh) for _, kwh in true_steps(history, pool.name))
        for what, bounds, true_kwh in _counted_energy(history, pool):
            if what not in WAYS or true_kwh > pool.sold_kw / 3600:
                yield (abs(bounds.best - true_kwh) <= EXACT_SHARE * (true_kwh if what in WAYS else all_kwh),
                       (pool, what, bounds.best, "true", true_kwh))


def bounds_are_narrow(history: History) -> Cases:
    """Bounds that hold whatever was delivered say nothing. The owners' are judged as a sum."""
    for pool in within_one_day(history):
        figures = _of_pool(history, pool.name)
        owners = [each for each in history.figures if each.pool == pool.name and each.owner]
        widest_kwh = _widest_kwh(history, pool, sum(
            each.up_kwh + each.down_kwh for each in history.unit_energies if each.pool == pool.name))
        for whose, column in *product([figures, owners], WAYS), (figures, "shortfall_kwh"):
            bounds = stated_bounds(whose, column)
            yield bounds.width <= widest_kwh, (pool, column, whose is owners and "of owners", bounds, widest_kwh)
        in_band, whole_s = stated_bounds(figures, "in_band_s"), stated_sum(history, pool.name, "requested_s")
        yield in_band.width <= IN_BAND_WIDTH_SHARE[pool.agents] * whole_s, (pool, in_band, "of", whole_s)


def undated_bounds_are_as_narrow(history: History) -> Cases:
    """The manual of 0.7.0 takes a counter with no stated lead to be prompt, as the audit's are."""
    return bounds_are_narrow(replace(history, pools=[
        pool._replace(agents="notes") for pool in history.pools if pool.agents == "undated"]))


def requests(history: History, pool: str) -> Iterator[tuple[float, float, float]]:
    """Each target's power, start and end."""
    taken = sorted((each for each in targets(history) if each.pool == pool), key=lambda each: each.epoch)
    for each, until in zip(taken, [*(each.due for each in taken[1:]), inf]):
        yield each.target_kw, each.due, max(each.due, min(until, kept_until(history, each)))


def _unwritten_s(tries: list[Attempt]) -> float:
    """Of the attempts that can have dated a target: those not refused, as far as they came before its acceptance."""
    accepted = min((each for each in tries if each.answer == "accepted"), key=lambda each: each.answered, default=None)
    return max([0, *(min(each.unwritten_s, accepted.answered - each.sent) for each in tries
                     if accepted and each.answer != "refused" and each.target_kw == accepted.target_kw)])


def _nearest(stated: float, history: History, own: Callable[..., float], *arguments: object) -> float:
    """
    The audit's own figure. A change of the keep counts from some moment between its request and its answer. A target
    may count from as much later as the audit took to write its age.
    """
    tries = grouped(history.attempts, lambda each: (each.pool, each.seq))
    as_written = replace(history, attempts=[
        each._replace(due=each.due + _unwritten_s(tries[each.pool, each.seq])) for each in history.attempts])
    figures = [own(each, *arguments) for each in (history, with_keeps_as_asked(history), as_written)]
    return median([min(figures), stated, max(figures)])


def _requested_kwh(history: History, pool: str, sign: int) -> float:
    return sum(max(0, sign * kw) * (end - start) for kw, start, end in requests(history, pool)) / 3600


def requested_energy_is_true(history: History) -> Cases:
    for pool in within_one_day(history):
        for way, sign in ("up", 1), ("down", -1):
            stated_kwh = stated_sum(history, pool.name, f"requested_{way}_kwh")
            own_kwh = _nearest(stated_kwh, history, _requested_kwh, pool.name, sign)
            yield abs(stated_kwh - own_kwh) <= REQUESTED_SHARE * own_kwh + 0.01, (pool, way, stated_kwh, "own", own_kwh)


def even_steps(samples: list[Sample], start: float, end: float) -> Iterator[tuple[float, float, float]]:
    """
    Each step's middle, its length and one pool's true power there, on a straight line between samples. Those are few
    where the audit was held up, so a mean of them would leave that time out.
    """
    count = ceil((end - start) / SAMPLE_S)
    for step in range(count):
        at = start + (step + 0.5) * (end - start) / count
        place = bisect(samples, at, key=lambda each: each.at)
        if 0 < place < len(samples):
            earlier, later = samples[place - 1:place + 1]
            share = (at - earlier.at) / (later.at - earlier.at)
            yield at, (end - start) / count, earlier.true_kw + share * (later.true_kw - earlier.true_kw)


def _corridor_steps(history: History, pool: str) -> Iterator[tuple[float, float, float, float]]:
    """While a target was in force: each step's seconds and power, and the edges. One that ran out is no edge."""
    taken, samples = targets_by_pool(history)[pool], samples_of(history, pool, -inf, inf)
    # An epoch that carries a target on keeps it no longer.
    until = {each.seq: kept_until(history, each) for each in targets(history) if each.pool == pool}
    for _, start, end in requests(history, pool):
        for at, seconds, true_kw in even_steps(samples, start, end):
            recent = [each for each in in_force(taken, at - DEADLINE_S, at)
                      if min(kept_until(history, each), until.get(each.seq, -inf)) > at - DEADLINE_S]
            bounds_kw = corridor_bounds_kw(history, recent, at)
            yield seconds, true_kw, min(bounds_kw), max(bounds_kw)


def _in_band_s(history: History, pool: str) -> float:
    return sum(seconds for seconds, kw, low, high in _corridor_steps(history, pool) if low <= kw <= high)


def _shortfall_kwh(history: History, pool: str) -> float:
    return sum(seconds * max(0, low - kw if low > 0 else kw - high if high < 0 else 0)
               for seconds, kw, low, high in _corridor_steps(history, pool)) / 3600


def _within_bounds(history: History, column: str, own: Callable[[History, str], float], off_share: float,
                   whole_columns: list[str], uncounted: Callable[[History, str], float]) -> Cases:
    for pool in within_one_day(history):
        bounds = stated_bounds(_of_pool(history, pool.name), column)
        true = _nearest(bounds.best, history, own, pool.name)
        whole = sum(stated_sum(history, pool.name, each) for each in whole_columns)
        yield (bounds.hold(true) and abs(bounds.best - true) <= off_share * whole + uncounted(history, pool.name),
               (pool, bounds, "of", whole, "true", true))


def time_in_band_is_true(history: History) -> Cases:
    return _within_bounds(history, "in_band_s", _in_band_s, IN_BAND_OFF_SHARE, ["requested_s"], _kept_s)


def shortfall_is_true(history: History) -> Cases:
    return _within_bounds(history, "shortfall_kwh", _shortfall_kwh, SHORTFALL_OFF_SHARE, REQUESTED_COLUMNS, kept_kwh)


def awards_are_stated(history: History) -> Cases:
    """The mean over the time with a target in force, within what a second around each change can make."""
    awards = grouped(history.awards, lambda each: each.pool)
    for figure in history.figures:
        if figure.column in ("sold_up_kw", "sold_down_kw"):
            sold_kw = next(pool.sold_kw for pool in history.pools if pool.name == figure.pool)
            changes = awards.get(figure.pool, [])
            steps = [(0.0, sold_kw), *((each.confirmed, getattr(each, figure.column[5:])) for each in changes)]
            spells = [(max(start, figure.quarter), min(end, figure.quarter + QUARTER_S))
                      for _, start, end in requests(history, figure.pool)]
            seconds = [at + 0.5 for start, end in spells for at in range(round(start), round(end))]
            if seconds:
                own_kw = fmean(steps[bisect(steps, (at,)) - 1][1] for at in seconds)
                yield abs(figure.value - own_kw) <= 0.001 + len(changes) * sold_kw / len(seconds), (figure, own_kw)


def statements_match(history: History) -> Cases:
    stated = {(each.pool, each.owner, each.quarter, each.column): each.value for each in history.figures
              if each.column in (OWNER_COLUMNS if each.owner else POOL_COLUMNS)}
    days, own = {each.quarter // DAY_S for each in history.figures}, own_sums(history)
    for key in sorted({key for key, value in [*stated.items(), *own.items()] if value}):
        if key[2] // DAY_S in days:
            yield abs(stated.get(key, 0) - own[key]) <= ROUNDING, (key, "stated", stated.get(key), "own", own[key])


def owners_add_up(history: History) -> Cases:
    """Up less down, within the share of all the pool's energy that its pay may be off."""
    for pool, figures in grouped((each for each in history.figures if each.column in WAYS),
                                 lambda each: each.pool).items():
        pools_kwh, owners_kwh = (sum(WAYS[each.column] * each.value for each in figures if bool(each.owner) == owners)
                                 for owners in (False, True))
        allowed_kwh = SUM_SHARE * sum(each.value for each in figures if not each.owner)
        yield abs(owners_kwh - pools_kwh) <= allowed_kwh + ROUNDING * len(figures), (pool, owners_kwh, pools_kwh)
