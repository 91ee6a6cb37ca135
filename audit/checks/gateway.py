"""The fence at a maker's API. A write carries only watts, so it counts as any recorded command that it could be."""
from math import inf

from ..history import History, Row, Write
from .cases import Cases, grouped

DELAY_MS = 500
# What docs/operating/gateway.md has each unit state.
COMMAND_DELAY_S = 2 * DELAY_MS / 1000 + 0.5
# A command leaves within a second, and the widest fence window is 3 s.
LIFE_S = 4


def _changes(history: History) -> list[tuple[Write, list[Row]]]:
    """Each write of a new load, with the commands that it could be."""
    rows = grouped(history.gateway_rows, lambda each: (each.unit, each.setpoint_w))
    standing: dict[str, int | None] = {}
    changes = []
    for write in history.writes:
        if write.watts and write.watts != standing.get(write.unit):
            changes.append((write, [row for row in rows.get((write.unit, write.watts), [])
                                    if 0 <= write.at - row.proposed <= LIFE_S + COMMAND_DELAY_S]))
        standing[write.unit] = write.watts
    return changes


def writes_are_fenced(history: History) -> Cases:
    token_seen: dict[int, float] = {}
    last_stamps: dict[str, tuple[int, int]] = {}
    for write, rows in _changes(history):
        stamps = [(row.epoch, row.revision) for row in rows
                  if (row.epoch, row.revision) > last_stamps.get(write.unit, (0, 0))]
        fenced = min((at for token, at in token_seen.items() if all(token > row.token for row in rows)), default=inf)
        yield (bool(stamps) and write.at <= fenced + COMMAND_DELAY_S,
               (write, "could be", rows, "after", last_stamps.get(write.unit), "fenced at", fenced))
        if stamps:
            last_stamps[write.unit] = min(stamps)
            token_seen.setdefault(min(row.token for row in rows), write.at)
