"""Promises about the settlement record."""
from ..history import History, owner_of
from .cases import Cases, address, grouped

# The docs give no bound. A wrong clock in the audit is an hour off.
STAMP_S = 1


def commands_are_recorded(history: History) -> Cases:
    rows = grouped(history.rows, address)
    for command in (each for each in history.commands if not each.keeps_epoch):
        found = rows.get(address(command), [])
        yield ([(row.token, row.setpoint_w, row.hold_ms) for row in found]
               == [(command.token, command.setpoint_w, command.hold_ms)], (command, found))


def keep_alives_keep_a_recorded_command(history: History) -> Cases:
    """One of the same token, so that no coordinator prolongs what another has set. It has no row of its own."""
    tokens = {address(row): row.token for row in history.rows}
    for each in history.commands:
        if each.keeps_epoch:
            yield (tokens.get((each.pool, each.unit, each.keeps_epoch, each.keeps_revision)) == each.token
                   and address(each) not in tokens and each.hold_ms > 0), each


def deliveries_are_recorded(history: History) -> Cases:
    rows = grouped(history.rows, address)
    for delivery in history.deliveries:
        found = rows.get(address(delivery), [])
        yield ([(row.delivered_w, row.in_force_ms) for row in found] == [(delivery.delivered_w, delivery.in_force_ms)],
               (delivery, found))


def nothing_is_invented(history: History) -> Cases:
    made = set(map(address, history.deliveries))
    for row in history.rows:
        yield row.delivered_w is None or address(row) in made, row


def outcomes_are_true(history: History) -> Cases:
    applied = {address(command) for command in history.commands if command.outcome == "applied"}
    for row in history.rows:
        yield ((row.outcome == "applied") == (row.delivered_w is not None)
               and not (row.outcome == "refused" and address(row) in applied)), row


def owners_are_those_of_the_time(history: History) -> Cases:
    handovers = {each.unit: each for each in history.handovers}
    for row in history.rows:
        handover, owners = handovers.get(row.unit), {owner_of(row.unit)}
        if handover and row.proposed > handover.earliest - STAMP_S:
            owners = {handover.owner} | (owners if row.proposed < handover.latest + STAMP_S else set())
        yield row.owner in owners, (row, handover)


def times_are_true(history: History) -> Cases:
    """A revision was proposed after its target was first sent, and before any of its commands arrived."""
    sent = {key: min(each.sent for each in attempts)
            for key, attempts in grouped(history.attempts, lambda each: (each.pool, each.seq)).items()}
    arrived = {key: min(each.arrived for each in commands) for key, commands in grouped(
        history.commands, lambda each: (each.pool, each.shard, each.epoch, each.revision)).items()}
    for each in history.revisions + history.shard_revisions:
        if latest := arrived.get((each.pool, each.shard, each.epoch, each.revision)):
            earliest = sent.get((each.pool, each.seq), latest)
            yield earliest - STAMP_S <= each.proposed <= latest + STAMP_S, (each, "sent", earliest, "arrived", latest)


def receipts_are_for_records(history: History) -> Cases:
    closed = {address(delivery): delivery.closed for delivery in history.deliveries}
    for receipt in history.receipts:
        yield closed.get(address(receipt), float("inf")) <= receipt.received, receipt
