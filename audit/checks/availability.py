"""Promises about availability.csv, against the reports that the audit's own units sent."""
from ..history import MINUTES_END_S, History
from .cases import Cases, faults, grouped

SILENT = "silent,,,,"
# A report may wait a second for its pool, and a cloud's for its batch.
TRANSIT_S = 1.5
# For a failover and its fence.
AFTERMATH_S = 10


def rows_are_last_reports(history: History) -> Cases:
    """Near a fault it may be any of the minute's end. The history must cover that time."""
    reports = grouped(history.reports, lambda each: (each.pool, each.unit, round(each.sent / 60) * 60))
    for row in history.minutes:
        start = row.end - MINUTES_END_S
        if history.samples[0].at < start - TRANSIT_S and row.end + TRANSIT_S < history.samples[-1].at:
            sent = [each for each in reports.get((row.pool, row.unit, round(row.end)), [])
                    if start - TRANSIT_S < each.sent < row.end + TRANSIT_S]
            away = any(each.unit == row.unit and each.asked < row.end and start < each.back
                       for each in history.absences)
            heard = [each.sent for each in sent
                     if each.linked and not away and start + TRANSIT_S < each.sent < row.end - TRANSIT_S]
            near = faults(history, start - AFTERMATH_S, row.end)
            since = max(heard) if heard and not near else 0
            yield (not heard if row.state == SILENT else any(
                each.state == row.state and each.sent >= since for each in sent)), (row, len(heard), sent[-3:], near)


def units_have_their_rows(history: History) -> Cases:
    """One each, for those that the pool commanded before and after, while it had targets and one set of leaders."""
    rows = grouped(history.minutes, lambda each: (each.pool, each.unit, round(each.end)))
    changed = {each.unit for each in history.suspensions} | {each.unit for each in history.departures}
    for pool, commands in grouped(history.commands, lambda each: each.pool).items():
        for end in range(int(commands[0].arrived) // 60 * 60 + 60, int(commands[-1].arrived), 60):
            start = end - MINUTES_END_S - AFTERMATH_S
            near = [each for each in commands if start < each.arrived < end + AFTERMATH_S]
            leaders = {(each.shard, each.token, each.shard_token) for each in near}
            shards = {shard for shard, _, _ in leaders}
            steered = any(each.pool == pool and each.answer == "accepted" and end < each.due < end + AFTERMATH_S
                          for each in history.attempts)
            if (steered and len(leaders) == len(shards) and (-1 not in shards or len(shards) == 1)
                    and not faults(history, start, end + AFTERMATH_S)):
                away = {each.unit for each in history.absences if each.asked < end + AFTERMATH_S and start < each.back}
                before = {each.unit for each in commands if each.arrived < start}
                for unit in before & {each.unit for each in commands if each.arrived > end} - changed - away:
                    yield len(rows.get((pool, unit, end), [])) == 1, (pool, unit, end, rows.get((pool, unit, end)))
