"""Promises about the settlement record."""
from collections import defaultdict
from math import inf

from ..history import BLIP_W, WITH_NOTES, History, Row, owner_of
from .cases import Cases, address, grouped, stored_records
from .notices import band_kw

# The docs give no bound. A wrong clock in the audit is an hour off.
STAMP_S = 1
LONGEST_WINDOW_S = 3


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


def applied_commands_have_their_delivery(history: History) -> Cases:
    """
    Also if its unit tripped under it. An agent without notes may then never have reported any that the pool heard and
    kept. Its command must stay `unheard`, by which the statement's bounds allow for it. But most are kept.
    """
    closed = {*map(address, history.deliveries)}
    reported = closed | {*map(address, history.open_records)}
    without_notes = {pool.name for pool in history.pools if pool.agents not in WITH_NOTES}
    rows = {address(row): row for row in history.rows}
    for command in history.commands:
        if command.outcome == "applied" and (row := rows.get(address(command))):
            if row.pool in without_notes and address(row) not in closed:
                yield row.delivered_w is not None or row.outcome == "unheard", row
            elif not history.open_records or address(row) in reported:
                yield row.delivered_w is not None, row
    if opened := [rows[each] for each in reported - closed if each in rows]:
        kept = sum(row.delivered_w is not None for row in opened)
        yield 2 * kept >= len(opened), ("of", len(opened), "open records that were reported, the record has", kept)


def only_blips_are_impossible(history: History) -> Cases:
    for row in history.rows:
        yield bool(row.impossible) == (row.delivered_w == BLIP_W), row


def reads_of_rows_are_complete(history: History) -> Cases:
    """Each has every command that had arrived and every record that had its receipt, and no outcome that changes."""
    arrived = {address(each): each.arrived for each in reversed(history.commands)}
    rows, receipts = (grouped(history.rows, lambda each: each.pool), grouped(history.receipts, lambda each: each.pool))
    for reading in history.row_readings:
        receipted = {each.unit: each[2:4] for each in receipts[reading.pool] if each.received < reading.asked}
        recent = {f"{row.unit} {row.epoch} {row.revision}": row
                  for row in rows[reading.pool] if reading.since <= row.proposed < reading.asked + 60}
        wrong = [(key, "is not in the record") for key in reading.outcomes.keys() - recent.keys()]
        for key, row in recent.items():
            unreceipted = row.delivered_w is None or row[2:4] > receipted.get(row.unit, (0, 0))
            said = reading.outcomes.get(key, "missing")
            if not (said == row.outcome or said == "unheard" and unreceipted
                    or said == "missing" and arrived.get(address(row), inf) > reading.asked):
                wrong.append((key, f"was {said}, and is {row.outcome}"))
        yield not wrong, (reading[:4], len(wrong), wrong[:3])


def nothing_is_invented(history: History) -> Cases:
    made = set(map(address, stored_records(history)))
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
    closed = {address(delivery): delivery.closed for delivery in stored_records(history)}
    for receipt in history.receipts:
        yield closed.get(address(receipt), inf) <= receipt.received, receipt


def allocations_are_what_units_were_told(history: History) -> Cases:
    """
    In each revision that has commands, of a pool with one log. A unit that may not have been under its last command
    counts for anything that it was lately told.
    """
    rows = grouped(history.rows, lambda row: (row.pool, row.epoch, row.revision))
    for pool in {each.name for each in history.pools} - {each.pool for each in history.shard_revisions}:
        told: dict[str, list[Row]] = defaultdict(list)
        for revision in sorted(each for each in history.revisions if each.pool == pool):
            for row in rows.get(revision[:3], []):
                told[row.unit].append(row)
            if revision[:3] not in rows:
                continue
            spans_w = [_span_w(each, revision.proposed) for each in told.values()]
            band = band_kw(history, pool, revision.target_kw)
            low_kw, high_kw = (sum(pick(each) for each in spans_w) / 1000 for pick in (min, max))
            stated_kw = revision.allocated_kw + revision.held_kw + revision.if_heard_kw
            yield (low_kw - band <= stated_kw <= high_kw + band,
                   (revision, "units were told", low_kw, "to", high_kw))


def _span_w(told: list[Row], at: float) -> list[int]:
    last = told[-1]
    if last.in_force_ms is not None and at <= last.proposed + min(last.in_force_ms, last.hold_ms) / 1000:
        return [last.setpoint_w]
    return [0, *(row.setpoint_w for row in told[-8:] if at < row.proposed + row.hold_ms / 1000 + LONGEST_WINDOW_S)]
