"""Promises about batteries that run empty, and about setpoints that outlive their agents."""
from ..history import History
from .cases import Cases, grouped
from .notices import DEADLINE_S, band_kw, powers_kw

# For the inverters' timers as the pool counts them, which a failover may begin again, a hold, and a deadline.
COVER_S = 30
# Until the slowest agent's report is overdue, and a deadline.
NOTICED_S = 12


def empty_ones_are_spared(history: History) -> Cases:
    return ((each.asked_kw <= band_kw(history, each.pool, each.target_kw), each) for each in history.drains)


def kept_setpoints_count_once(history: History) -> Cases:
    for each in history.orphanings:
        band, covered = band_kw(history, each.pool, each.target_kw), each.reverted + COVER_S
        peak_kw = max(powers_kw(history, each.pool, each.died, covered))
        yield peak_kw <= each.target_kw + band, (each, "power rose to", peak_kw)
        last_kw = max(powers_kw(history, each.pool, covered - DEADLINE_S, covered))
        yield last_kw >= each.target_kw - band, (each, "power came back only to", last_kw)


def kept_setpoints_are_alarmed(history: History) -> Cases:
    for each in history.orphanings:
        told = grouped((event for event in history.alarms if event.pool == each.pool), lambda event: event.id)
        for second in range(NOTICED_S, int(each.reverted - each.died)):
            at = each.died + second
            yield any(events[0].received < at and not any(event.ended and event.received < at for event in events)
                      for events in told.values()), (each, "no alarm at", at)


def unfenced_load_is_bounded(history: History) -> Cases:
    """Each way, after each command. A unit's last setpoint stands until its next."""
    for each in history.unfenced:
        units, loads_w = {*each.units}, {}
        for command in history.commands:
            if command.unit in units and command.outcome == "applied" and not command.keeps_epoch and (
                    each.start < command.arrived < each.end):
                loads_w[command.unit] = command.setpoint_w
                most_w = max(sum(max(0, sign * watts) for watts in loads_w.values()) for sign in (1, -1))
                yield most_w <= 1000 * each.allowed_kw, (command, "makes", most_w, "of", each.allowed_kw)
