"""Promises about the commands that units get."""
import math
from collections.abc import Callable, Iterator
from itertools import pairwise

from ..history import Command, History, Row
from .cases import Cases, address, faults, grouped

MAX_HOLD_MS = 10_000
MAX_COMMANDS_IN_10_S = 20
MAX_BURST, COMMANDS_PER_S = 5, 1.4
# The docs give no time for a suspension to take hold. The longer allows for a fault and a whole hold.
SUSPENSION_S, SUSPENSION_IN_FAULT_S = 5, 40
MOVE_S = 14


def _fenced_at(history: History, moment: Callable[[Command], float]) -> Iterator[tuple[Command, float]]:
    """Each command that has a successor, with the first moment of any higher token in its pool, or in its shard."""
    pools = grouped(history.commands, lambda each: each.pool).values()
    shards = grouped((each for each in history.commands if each.shard >= 0), lambda each: (each.pool, each.shard))
    for by_token in [*(grouped(commands, lambda each: each.token) for commands in pools),
                     *(grouped(commands, lambda each: each.shard_token) for commands in shards.values())]:
        fenced = math.inf
        for token in sorted(by_token, reverse=True):
            if fenced < math.inf:
                yield from ((command, fenced) for command in by_token[token])
            fenced = min(fenced, *map(moment, by_token[token]))


def applied_in_order(history: History) -> Cases:
    """An agent forgets its last epoch when it reboots, so across a reboot this rests on the cluster."""
    applied = (each for each in history.commands if each.outcome == "applied")
    for commands in grouped(applied, lambda each: (each.pool, each.unit)).values():
        for earlier, later in pairwise(commands):
            yield (earlier.epoch, earlier.revision) < (later.epoch, later.revision), (earlier, later)


def fenced_are_not_applied(history: History) -> Cases:
    for command, fenced in _fenced_at(history, lambda each: each.handled):
        yield command.outcome != "applied" or command.handled <= fenced, (command, "fenced at", fenced)


def fenced_have_expired(history: History) -> Cases:
    """Stronger than what happened: no delay on any link could have made a fenced command apply."""
    for command, fenced in _fenced_at(history, lambda each: each.arrived):
        yield command.expires <= fenced, (command, "a higher token arrived at", fenced)


def keep_alives_are_fenced(history: History) -> Cases:
    """The other checks of the fence count them as commands. This shows that some had a successor."""
    for command, fenced in _fenced_at(history, lambda each: each.arrived):
        if command.keeps_epoch:
            yield command.expires <= fenced, (command, "a higher token arrived at", fenced)


def holds_are_bounded(history: History) -> Cases:
    for command in history.commands:
        yield command.hold_ms <= MAX_HOLD_MS, command


def command_rate_is_bounded(history: History) -> Cases:
    """Keep-alives count too. They have no row, so their time is that of the first copy to arrive."""
    sent = {address(each): each.arrived for each in reversed(history.commands) if each.keeps_epoch}
    sent.update((address(row), row.proposed) for row in history.rows)
    for unit, addresses in grouped(sent, lambda each: each[1]).items():
        times = sorted(sent[each] for each in addresses)
        for first, last in zip(times, times[MAX_COMMANDS_IN_10_S:]):
            yield last - first >= 10, (unit, MAX_COMMANDS_IN_10_S + 1, "commands from", first, "to", last)


def bursts_are_bounded(history: History) -> Cases:
    """A bucket that leaks at the documented rate. One more is allowed, for the nodes' clocks."""
    for unit, rows in grouped(history.rows, lambda row: (row.pool, row.unit)).items():
        level, last, worst = 0.0, 0.0, (0.0, 0.0)
        for at in sorted(row.proposed for row in rows):
            level, last = max(0, level - COMMANDS_PER_S * (at - last)) + 1, at
            worst = max(worst, (level, at))
        yield worst[0] <= MAX_BURST + 1, (unit, "a burst of", *worst, faults(history, worst[1] - 10, worst[1]))


def _loads_after(history: History, unit: str, pool: str | None, confirmed: float) -> list[Row]:
    """With no fault near, these are too late."""
    loads = [row for row in history.rows if row.unit == unit and pool in (None, row.pool) and row.setpoint_w
             and row.proposed > confirmed + SUSPENSION_S]
    return [row for row in loads if not faults(history, confirmed - SUSPENSION_S, row.proposed)]


def suspended_get_no_load(history: History) -> Cases:
    commands = grouped(history.commands, lambda each: each.unit)
    for suspension in history.suspensions:
        loads = [*(each for each in commands.get(suspension.unit, [])
                   if each.setpoint_w and each.arrived > suspension.confirmed + SUSPENSION_IN_FAULT_S),
                 *_loads_after(history, suspension.unit, None, suspension.confirmed)]
        yield not loads, (suspension, loads[:1])


def departed_get_no_commands(history: History) -> Cases:
    commands = grouped(history.commands, lambda each: (each.pool, each.unit))
    for departure in history.departures:
        late = [*(each for each in commands.get((departure.pool, departure.unit), [])
                  if each.arrived > departure.confirmed + SUSPENSION_IN_FAULT_S),
                *_loads_after(history, departure.unit, departure.pool, departure.confirmed)]
        yield not late, (departure, late[:1])


def moves_leave_a_gap(history: History) -> Cases:
    """The new pool's first command comes only once no command of the old could still be applied or in force."""
    commands = grouped(history.commands, lambda each: each.unit)
    for departure in history.departures:
        by_side = grouped(commands.get(departure.unit, []), lambda each: each.pool == departure.pool)
        if False in by_side:
            first_new = min(each.arrived for each in by_side[False])
            old_ends = max((each.expires + each.hold_ms / 1000 for each in by_side.get(True, [])), default=0)
            yield first_new >= max(old_ends, departure.asked + MOVE_S), (departure, old_ends, first_new)


def splits_leave_a_gap(history: History) -> Cases:
    for unit, commands in grouped(history.commands, lambda each: (each.pool, each.unit)).items():
        by_log = sorted(grouped(commands, lambda each: each.shard).values(), key=lambda each: each[0].arrived)
        for old, new in pairwise(by_log):
            old_ends = max(each.expires + each.hold_ms / 1000 for each in old)
            yield old_ends <= min(each.arrived for each in new), (unit, old[0].shard, "until", old_ends, new[0])
