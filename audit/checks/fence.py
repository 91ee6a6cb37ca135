"""Promises about the commands that units get."""
import math
from collections.abc import Callable, Iterator
from itertools import pairwise

from ..history import Command, History
from .cases import Cases, address, grouped

MAX_HOLD_MS = 10_000
MAX_COMMANDS_IN_10_S = 20
# The docs give no time for a suspension to take hold. This allows for a fault and a whole hold.
SUSPENSION_S = 40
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


def suspended_get_no_load(history: History) -> Cases:
    commands = grouped(history.commands, lambda each: each.unit)
    for suspension in history.suspensions:
        loads = [each for each in commands.get(suspension.unit, [])
                 if each.setpoint_w and each.arrived > suspension.confirmed + SUSPENSION_S]
        yield not loads, (suspension, loads[:1])


def departed_get_no_commands(history: History) -> Cases:
    commands = grouped(history.commands, lambda each: (each.pool, each.unit))
    for departure in history.departures:
        late = [each for each in commands.get((departure.pool, departure.unit), [])
                if each.arrived > departure.confirmed + SUSPENSION_S]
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
