"""Promises about the stream of alarms, as it is once all nodes' events are merged by pool and id."""
from itertools import pairwise
from math import inf

from ..history import Alarm, History
from .cases import CUTS, KILLS, WARNINGS, Cases, faults, grouped, own_stall, without_repeats
from .verdicts import FRESH_S

# From an event on one node's stream to the same on another's.
SPREAD_S = 1
# An alarm ends only after its pool has been on track for this long.
CALM_S = 6
# A node that is back warns until it has caught up.
CATCH_UP_S = 10
SEVERITIES = {"dark": "critical", "refusing": "critical", "short": "critical", "at_risk": "warning"}


def _stood(history: History, events: list[Alarm]) -> tuple[float, float]:
    """
    One alarm's time, by the audit's clock. One whose end was never told ends with its pool's next,
    unless the node that told of the next went back to this one.
    """
    first = events[0]
    later = (each.received for each in history.alarms if each.pool == first.pool and each.id > first.id
             and not any(event.node == each.node and event.received > each.received for event in events))
    return first.received, min((each.received for each in events if each.ended), default=min(later, default=inf))


def _episodes(history: History, pool: str) -> list[tuple[float, float, list[Alarm]]]:
    events = grouped((each for each in history.alarms if each.pool == pool), lambda each: each.id)
    return sorted((*_stood(history, each), each) for each in events.values())


def _undisturbed(history: History, start: float, end: float) -> bool:
    return not any(span.fault in KILLS | CUTS | {"pause", "earlier_release"} for span in faults(history, start, end))


def one_for_each_episode(history: History) -> Cases:
    """A coordinator's alarm gets no new id before it has stood for 6 s, unless most nodes have forgotten it."""
    for pool in history.pools:
        judged = [each for each in _episodes(history, pool.name)
                  if not each[2][0].ended and any(event.cause != "no_coordinator" for event in each[2])]
        for (start, end, events), (later, _, next_events) in pairwise(judged):
            lost = {node for span in faults(history, start, later) if span.fault in KILLS for node in span.nodes}
            if 2 * len(lost) < pool.replicas:
                yield (later >= max(end, start + CALM_S) - SPREAD_S,
                       (events[0], events[-1], next_events[0], faults(history, start, later)))


def ends_are_final(history: History) -> Cases:
    """No node says that an alarm has ended, and then that it stands."""
    audited = {pool.name for pool in history.pools}
    for events in grouped(history.alarms, lambda each: (each.node, each.pool, each.id)).values():
        if events[0].pool in audited and any(each.ended for each in events):
            again = [pair for pair in pairwise(events) if pair[0].ended and not pair[1].ended]
            yield not again, (again[:1], faults(history, events[0].received, events[-1].received))


def warnings_raise_one(history: History) -> Cases:
    """A coordinator's `short`, or `unconfirmed` with no mark, comes with an alarm. Only its warnings have bounds."""
    episodes = {pool.name: _episodes(history, pool.name) for pool in history.pools}
    for each in without_repeats(history.verdicts):
        at = each.received
        if (each.pool in episodes and each.kind in WARNINGS and not each.awaiting_meters and each.as_of
                and abs(at - each.raised) < FRESH_S and _undisturbed(history, at - CATCH_UP_S, at + SPREAD_S)):
            yield (any(start - SPREAD_S <= at <= end + SPREAD_S for start, end, _ in episodes[each.pool]),
                   (each, own_stall(history, at - SPREAD_S, at + SPREAD_S)))


def critical_ones_are_recorded(history: History) -> Cases:
    """Only a coordinator can write to the record, so no fault may have been near, and it must have had one."""
    logged = {each.alarm for each in history.logged_alarms if each.severity == "critical"}
    for pool in history.pools:
        for _, _, events in _episodes(history, pool.name):
            for each in events:
                if (each.severity == "critical" and each.cause != "no_coordinator"
                        and _undisturbed(history, each.received - CATCH_UP_S, each.received + CALM_S)):
                    yield f"{each.pool}-{each.id}" in logged, each


def severities_fit_their_causes(history: History) -> Cases:
    return ((each.severity == SEVERITIES[each.cause], each) for each in history.alarms if each.cause in SEVERITIES)
