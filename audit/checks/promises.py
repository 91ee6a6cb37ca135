"""Each promise with its check, and a way to doctor a history so that the check must fail."""
from collections.abc import Callable
from dataclasses import replace
from typing import Any, NamedTuple

from ..history import History, Revision
from . import (alarms, availability, batteries, fence, gateway, notices, pay, power, proofs, schedule, scores, series,
               settlement, statements, targets, verdicts)
from .cases import Cases, Check, without_repeats

Doctor = Callable[[History], History]


class Promise(NamedTuple):
    name: str
    text: str
    check: Check
    doctor: Doctor


def _without(table: str) -> Doctor:
    """Drops every second row."""
    return lambda history: replace(history, **{table: getattr(history, table)[::2]})


def _emptied(table: str) -> Doctor:
    return lambda history: replace(history, **{table: []})


def _changed(table: str, **values: Any) -> Doctor:
    return lambda history: replace(history, **{table: [row._replace(**values) for row in getattr(history, table)]})


def _probed(name: str, text: str) -> Promise:
    def check(history: History) -> Cases:
        return ((probe.got == probe.expected, probe) for probe in history.probes if probe.promise == name)
    return Promise(name, text, check, _changed("probes", got="something else"))


def _fitful_skips(history: History) -> History:
    kept = [each for place, each in enumerate(history.notices) if each.listener == "steady" or place % 3]
    return replace(history, notices=kept)


def _commands_linger(history: History) -> History:
    """Every node sends a command again just before each fault ends."""
    last = {each.sender: each for each in history.commands}.values()
    again = [each._replace(arrived=span.end - 0.001) for span in history.spans for each in last]
    return replace(history, commands=again)


def _minorities_lead(history: History) -> History:
    def proposer(each: Revision) -> int:
        return next((span.nodes[0] for span in history.spans
                     if "partition" in span.fault and span.start < each.proposed < span.end), each.node)

    return replace(_changed("attempts", answer="accepted")(history),
                   revisions=[each._replace(node=proposer(each)) for each in history.revisions])


def _every_second_is_marked(history: History) -> History:
    verdicts = sorted(without_repeats(history.verdicts), key=lambda each: (each.pool, each.received))
    return replace(history, verdicts=[
        each._replace(kind="unconfirmed", repeat=2 * place + marked + 1, awaiting_meters=bool(marked))
        for place, each in enumerate(verdicts) for marked in (0, 1)])


def _all_left_unproved(history: History) -> History:
    return _changed("samples", true_kw=1e6)(_changed("verdicts", kind="unproved")(history))


def _alarms_differ_by_node(history: History) -> History:
    return replace(history, alarms=[each._replace(id=each.id + each.node) for each in history.alarms])


def _strays_untold(history: History) -> History:
    """From when the cluster runs this release, since no lapse that began before is judged."""
    since = max((span.end + 30 for span in history.spans if span.fault == "earlier_release"), default=0)
    return replace(history, verdicts=[], samples=[
        each._replace(true_kw=1e6) if each.at > since else each for each in history.samples])


def _alarms_come_twice(history: History) -> History:
    return replace(history, alarms=history.alarms * 2)


def _heartbeats_skip(history: History) -> History:
    return replace(history, silences=[each._replace(end=each.end + 1) for each in history.silences])


def _forged(old: str, new: str) -> Doctor:
    return lambda history: replace(
        history, proofs=[each._replace(document=each.document.replace(old, new)) for each in history.proofs])


def _one_watt_more(history: History) -> History:
    return replace(history, deliveries=[each._replace(delivered_w=each.delivered_w + 1) for each in history.deliveries])


def _an_hour_later(history: History) -> History:
    def moved(revisions: list[Revision]) -> list[Revision]:
        return [each._replace(proposed=each.proposed + 3600) for each in revisions]
    return replace(history, revisions=moved(history.revisions), shard_revisions=moved(history.shard_revisions))


def _all_told_short(history: History) -> History:
    """At its deadline."""
    dues = {(each.pool, each.epoch): each.due for each in notices.targets(history)}
    return replace(history, verdicts=[
        each._replace(kind="short", received=dues.get((each.pool, each.epoch), 0) + notices.DEADLINE_S)
        for each in history.verdicts])


def _a_loaded_unit_is_suspended(history: History) -> History:
    loaded = next(each.unit for each in history.commands if each.setpoint_w)
    return _changed("suspensions", unit=loaded, confirmed=0)(history)


def _stood_in_for(history: History) -> History:
    """Others take the kept load over at once."""
    return replace(history, samples=[sample._replace(true_kw=sample.true_kw + sum(
        each.kept_kw for each in history.orphanings if each.died + 5 < sample.at < each.reverted))
        for sample in history.samples])


def _all_units_unfenced(history: History) -> History:
    return _changed("unfenced", units=sorted({each.unit for each in history.commands}))(history)


def _written_again_later(history: History) -> History:
    late = [each._replace(at=each.at + 10) for each in history.writes[::50]]
    writes = history.writes + late
    writes.sort(key=lambda each: each.at)
    return replace(history, writes=writes)


def _a_cent_goes_missing(history: History) -> History:
    first, *rest = history.payouts
    return replace(history, payouts=[first._replace(cents=first.cents - 1), *rest])


def _one_is_paid_twice(history: History) -> History:
    paid = next(each for each in history.payouts if each.cents > pay.ROUNDING_CENTS * 2)
    return replace(history, payouts=[*history.payouts, paid._replace(id="another")])


FAR_FUTURE = 1e12

PROMISES = [
    Promise("1a", "An accepted target is in the record once, with its epoch and value",
            targets.accepted_are_recorded, _without("revisions")),
    Promise("1b", "A target that was refused, or never sent, is not",
            targets.refused_are_not_recorded, _changed("attempts", answer="refused")),
    Promise("1c", "Epochs rise with seq", targets.epochs_rise_with_seq, _changed("revisions", seq=1)),
    Promise("1d", "A repeat of an accepted target is no conflict",
            targets.repeats_are_not_conflicts, _changed("attempts", status=409)),
    Promise("1e", "Status and answer agree", targets.statuses_match_answers, _changed("attempts", status=500)),
    Promise("1f", "A running node answers within about 3 s",
            targets.answers_come_in_time, _changed("attempts", sent=0)),
    Promise("1g", "No target is accepted before a majority has synced it",
            targets.acceptance_waits_for_disks, _changed("attempts", answer="accepted", answered=0)),
    Promise("1h", "An epoch that no operator made asks for no more than the last target",
            targets.carried_epochs_keep_the_target, _changed("revisions", target_kw=1e6, pool="another")),
    Promise("1i", "An acceptance is marked outdated if, and only if, the pool has gone on",
            targets.outdated_is_true, _changed("attempts", outdated=False, answer="accepted")),
    Promise("1j", "Away from faults, every period is accepted",
            targets.sound_clusters_accept, _changed("attempts", answer="refused")),
    Promise("2a", "A unit's applied commands rise strictly, across reboots too",
            fence.applied_in_order, _changed("commands", outcome="applied")),
    Promise("2b", "No unit applies a fenced-out token", fence.fenced_are_not_applied,
            lambda history: replace(history, commands=[each._replace(token=-each.token) for each in history.commands])),
    Promise("2c", "Every old command has expired before a new token arrives",
            fence.fenced_have_expired, _changed("commands", expires=FAR_FUTURE)),
    Promise("2d", "So has every old keep-alive",
            fence.keep_alives_are_fenced, _changed("commands", expires=FAR_FUTURE)),
    Promise("3a", "Allocated, held and short add up to the target",
            notices.revisions_add_up, _changed("revisions", short_kw=0)),
    Promise("3b", "A short first allocation gets a notice within 4 s",
            notices.short_allocations_are_told, _changed("notices", received=FAR_FUTURE)),
    Promise("3c", "No miss is silent", notices.misses_are_told, _emptied("notices")),
    Promise("3d", "A notice that could not come in time comes late",
            notices.excused_are_told_late, _emptied("notices")),
    Promise("3e", "A target that waited in a paused node's socket is met, told in time, or takes no effect",
            notices.held_targets_are_told_or_dropped, _changed("notices", received=FAR_FUTURE)),
    Promise("3f", "Every target has a verdict within 4 s, which names its seq",
            verdicts.every_target_has_one, _emptied("verdicts")),
    Promise("3g", "No met or restored is false", verdicts.good_news_is_true, _changed("samples", true_kw=1e6)),
    Promise("3h", "Power that stays off its target for 4 s is told within 4 s, however old the target is",
            power.lapses_are_told, _changed("notices", received=FAR_FUTURE)),
    Promise("3i", "No short is told of a target that power has held, while it keeps to the corridor",
            verdicts.shortfalls_are_true, _all_told_short),
    Promise("3j", "While power stays off its target, a warning is left in each deadline",
            power.lapses_are_told_again, _strays_untold),
    Promise("3k", "A short has the side of the lack, and its size within a factor of two",
            verdicts.shortfalls_have_their_size, _changed("verdicts", kw=1e6)),
    Promise("3l", "A target that awaits meters has its last word within 31 s of its due time",
            verdicts.waiting_for_meters_ends, _changed("verdicts", awaiting_meters=True)),
    Promise("3m", "A verdict names the epoch that its seq got",
            verdicts.epochs_are_those_of_their_seq, _changed("verdicts", seq=None)),
    Promise("3n", "Dropping repeats loses no warning",
            verdicts.dropping_repeats_loses_no_warning, _changed("verdicts", epoch=1, repeat=1)),
    Promise("3o", "No operator_silent is false", notices.silence_is_true, _changed("verdicts", kind="operator_silent")),
    Promise("3p", "An allocation, with the orders of silent units, is what units were told, within the band",
            settlement.allocations_are_what_units_were_told, _changed("revisions", allocated_kw=1e6)),
    Promise("3q", "An alarm is not followed by a mere wait for meters, while power stays off its target",
            power.alarms_are_not_taken_back, _every_second_is_marked),
    Promise("3r", "What power lacked lies within a warning's bounds",
            verdicts.sizes_have_true_bounds, _changed("verdicts", least_kw=1e6, most_kw=1e6)),
    Promise("3s", "A target from which power stays over 1.5 bands away has an alarm within 1 s of its readings",
            verdicts.plain_misses_are_alarmed, _all_left_unproved),
    Promise("episodes", "A pool has one alarm at a time, with one id on every node and through a failover",
            alarms.one_for_each_episode, _alarms_differ_by_node),
    Promise("ended", "An alarm that has ended does not stand again", alarms.ends_are_final, _alarms_come_twice),
    Promise("severity", "An alarm has the severity of its cause",
            alarms.severities_fit_their_causes, _changed("alarms", severity="none")),
    Promise("alarmed", "Away from faults, a coordinator's short or unmarked doubt comes with an alarm",
            alarms.warnings_raise_one, _emptied("alarms")),
    Promise("alarm-log", "Away from faults, a critical alarm is in the record",
            alarms.critical_ones_are_recorded, _emptied("logged_alarms")),
    _probed("acked", "An acknowledgement outlives a crash of all nodes"),
    _probed("advice", "A lack of charge is advice, and no finding"),
    Promise("charge", "While others have charge, empty batteries are asked for less than the band, on stale reports",
            batteries.empty_ones_are_spared, _changed("drains", asked_kw=1e6)),
    Promise("revert", "A setpoint that outlives its agent is not delivered twice, and is covered once it has ended",
            batteries.kept_setpoints_count_once, _stood_in_for),
    Promise("kept-alarm", "Its pool has an alarm meanwhile", batteries.kept_setpoints_are_alarmed, _emptied("alarms")),
    Promise("never", "Units that never revert get no more than their pool's unfenced_kw",
            batteries.unfenced_load_is_bounded, _all_units_unfenced),
    _probed("kept-listed", "Such units are listed as setpoint_kept or never_reverts"),
    Promise("api-fence", "A gateway writes only recorded setpoints, in their order, and none of a fenced-out token",
            gateway.writes_are_fenced, _written_again_later),
    _probed("gateway", "Its pool's verdicts are true, it keeps to Retry-After, and releases after a stop or a crash"),
    Promise("cents", "Each run's payouts, fee and withheld sums make the revenue, to the cent",
            pay.every_cent_is_accounted_for, _a_cent_goes_missing),
    Promise("once", "Over all runs an owner gets its share once, though pay is killed",
            pay.shares_are_paid_once, _one_is_paid_twice),
    _probed("pay", "A run appears whole, once for each change, and an altered or missing one stops the next"),
    _probed("spare", "The replicas on a full or hung disk move to a spare node, and stand in for a further loss"),
    _probed("vouch-all", "One command vouches for every node that waits"),
    _probed("priority", "Overloaded nodes set a pool aside only if they serve none of a lower priority"),
    _probed("dark", "A pool whose units have all tripped is critical on every node"),
    Promise("reached", "With no fault, every target that the fleet can reach is reached within 4 s",
            notices.calm_targets_are_reached, _changed("samples", true_kw=1e6)),
    Promise("4a", "Every command is in the record once", settlement.commands_are_recorded, _without("rows")),
    Promise("4b", "Every delivery is in the record once, with its values",
            settlement.deliveries_are_recorded, _changed("rows", in_force_ms=1)),
    Promise("4c", "No delivery is invented", settlement.nothing_is_invented, _without("deliveries")),
    Promise("4d", "An outcome in the record is true", settlement.outcomes_are_true,
            _changed("rows", outcome="refused", delivered_w=None)),
    Promise("4e", "A receipt names a record that the unit made",
            settlement.receipts_are_for_records, _changed("receipts", received=0)),
    Promise("4f", "A notice is in the record, unless its node was cut off or stopped",
            notices.notices_are_recorded, _emptied("logged_notices")),
    Promise("4g", "A keep-alive keeps a recorded command of its own token, and has no row",
            settlement.keep_alives_keep_a_recorded_command, _changed("rows", token=0)),
    Promise("4h", "Every applied command has its delivery, through trips too",
            settlement.applied_commands_have_their_delivery, _changed("rows", delivered_w=None)),
    Promise("4i", "No true record is marked impossible",
            settlement.only_blips_are_impossible, _changed("rows", impossible="power")),
    Promise("owners", "A command is booked to the owner of its time",
            settlement.owners_are_those_of_the_time, _changed("rows", owner="another")),
    Promise("times", "The record's times are true, whatever one node's clock says",
            settlement.times_are_true, _an_hour_later),
    Promise("5a", "A minority accepts nothing and sends nothing",
            targets.minority_accepts_nothing, _minorities_lead),
    Promise("5b", "No command leaves a node over 1 s after it lost its majority",
            targets.minority_falls_silent, _commands_linger),
    _probed("5c", "A shard stops within 3 s of losing its pool's majority"),
    Promise("5d", "A node that has been cut off for 2 s refuses",
            targets.minority_refuses, _changed("attempts", answer="unknown", status=504)),
    Promise("disks", "A minority of slow, hung or full disks delays no target",
            targets.few_bad_disks_delay_nothing, _changed("attempts", answered=FAR_FUTURE)),
    Promise("hold", "A setpoint runs out within 10 s", fence.holds_are_bounded, _changed("commands", hold_ms=10_001)),
    Promise("rate", "A unit gets at most 20 commands in 10 s",
            fence.command_rate_is_bounded, _changed("rows", proposed=0)),
    Promise("burst", "A unit gets at most 5 commands at once, and 1.4 a second",
            fence.bursts_are_bounded, _changed("rows", proposed=0)),
    Promise("suspend", "A suspended unit gets no load", fence.suspended_get_no_load, _a_loaded_unit_is_suspended),
    Promise("retire", "A unit that has left a pool gets no more commands from it",
            fence.departed_get_no_commands, _changed("departures", confirmed=0)),
    Promise("move", "Two pools never steer one unit",
            fence.moves_leave_a_gap, _changed("commands", expires=FAR_FUTURE)),
    Promise("split", "Two logs of one pool never steer one unit",
            fence.splits_leave_a_gap, _changed("commands", expires=FAR_FUTURE)),
    Promise("restart", "A rolling restart costs no target's acceptance",
            targets.restarts_cost_no_target, _changed("attempts", answer="refused")),
    Promise("iec-kept", "A setpoint that IEC 104 confirmed is in the record",
            targets.confirmed_setpoints_are_recorded, _emptied("station_revisions")),
    Promise("iec-void", "One that it refused is not",
            targets.refused_setpoints_are_not_recorded, _changed("confirmations", positive=False)),
    Promise("iec-taken", "Away from faults and rivals, every setpoint is confirmed",
            targets.lone_setpoints_are_confirmed, _emptied("confirmations")),
    _probed("joined", "A unit that is enrolled during a split is steered by a shard"),
    _probed("iec-hold", "A held setpoint lasts as long as its master, and never comes back"),
    Promise("iec-order", "Only valid setpoints are taken, and in the order of sending",
            targets.setpoints_keep_their_order, _changed("setpoints", valid=False)),
    Promise("figures", "The newest statements equal the sums of the units' own records",
            statements.statements_match, _one_watt_more),
    Promise("paid", "What a pool and each owner truly delivered lies within the stated bounds",
            statements.paid_energy_is_true, _changed("figures", value=1e6)),
    Promise("exact", "A pool is paid within 0.5% of what it truly delivered, each way",
            statements.paid_figures_are_exact, _changed("figures", value=1e6)),
    Promise("narrow", "Bounds are at most 1% of the energy apart, and some seconds of each unit that tripped",
            statements.bounds_are_narrow, _changed("figures", column="delivered_up_kwh_high", value=1e6)),
    Promise("undated", "So they are for prompt counters that state no lead, as 0.7.0 promised",
            statements.undated_bounds_are_as_narrow, _changed("figures", column="delivered_up_kwh_high", value=1e6)),
    Promise("requested", "Requested energy is each target until the next, within 1%",
            statements.requested_energy_is_true, _changed("figures", value=1e6)),
    Promise("in-band", "The true time in band lies within the stated bounds",
            statements.time_in_band_is_true, _changed("samples", true_kw=1e6)),
    Promise("shortfall", "The true shortfall lies within the stated bounds",
            statements.shortfall_is_true, _changed("samples", true_kw=0)),
    Promise("sold", "A statement gives the mean award", statements.awards_are_stated, _changed("figures", value=1e6)),
    Promise("shares", "The owners' upward less downward energy sums to the pool's",
            statements.owners_add_up, _changed("figures", column="delivered_up_kwh", value=1e6)),
    Promise("accepted", "The energy that the German channel accepts lies within what was asked for and delivered",
            scores.accepted_energy_is_bounded, _changed("figures", value=1e6)),
    Promise("pjm", "PJM's accuracy and precision of true power lie within the stated bounds",
            scores.pjm_scores_are_true, _changed("figures", value=1e6)),
    Promise("available", "A minute's row is its unit's last report",
            availability.rows_are_last_reports, _changed("minutes", state="withdrawn,1,1,1,1")),
    Promise("minutes", "Away from faults, every unit in service has a row for each minute",
            availability.units_have_their_rows, _without("minutes")),
    Promise("schedule", "Each epoch takes up the scheduled power of its moment, whatever one node's clock says",
            schedule.epochs_take_up_what_was_traded, _changed("revisions", scheduled_kw=1e6)),
    Promise("scheduled", "A statement gives the scheduled energy apart",
            schedule.scheduled_energy_is_stated, _changed("figures", value=1e6)),
    Promise("stood", "The series has the target that stood in each second",
            series.targets_are_those_that_stood, _changed("seconds", target_kw=1e6)),
    Promise("live", "Its good live power is true but for the meters' lag, and an unknown one is empty",
            series.live_power_was_true, _changed("seconds", live_kw=1e6)),
    Promise("settled", "True power lies within its settled bounds, give or take a second and 3% of what was sold",
            series.settled_power_was_true, _changed("samples", true_kw=1e6)),
    Promise("listed", "A confirmed change of a unit's standing is listed once, with who asked and both values",
            series.changes_are_listed_once, _emptied("changes")),
    _probed("alike", "Every node gives the same series, and the same changes"),
    _probed("orders", "An order outlives faults and a restore, and no operator's target takes effect under it"),
    _probed("ordered", "A statement gives the time under each kind of order"),
    _probed("tested", "A tested group follows its test through faults, is judged truly, and is in no delivery"),
    Promise("signed", "An owner's proof is signed by the pool's key",
            proofs.proofs_are_signed, _forged("segments ", "segments 1")),
    Promise("hashes", "Its hashes lead to the checkpoint", proofs.proofs_lead_to_the_checkpoint,
            _forged("owner-", "thief-")),
    Promise("proved", "It holds all of the unit's records", proofs.proofs_hold_the_records, _one_watt_more),
    Promise("reads", "A read holds all that was accepted before it",
            targets.reads_are_complete, _changed("readings", asked=FAR_FUTURE)),
    Promise("row-reads", "It holds every command and receipted record from before it",
            settlement.reads_of_rows_are_complete, _changed("row_readings", outcomes={})),
    _probed("views", "Each view of the record agrees with the whole table"),
    Promise("chores", "Away from faults, every backup, export and statement succeeds",
            targets.chores_succeed, _changed("chores", code=2)),
    Promise("resume", "A notice stream resumes exactly", notices.streams_resume_exactly, _fitful_skips),
    Promise("streams", "The stream of notices is that of verdicts, less the good news",
            notices.streams_agree, _without("verdicts")),
    Promise("heartbeat", "A notice stream has a comment every second",
            notices.streams_have_a_heartbeat, _heartbeats_skip),
    Promise("silence", "A pool whose operator falls silent says so, and goes to zero",
            notices.silence_ends_at_zero, _changed("samples", true_kw=100)),
    Promise("zero", "Every setpoint is zero 30 s after the ramp",
            notices.setpoints_end, _changed("rows", proposed=FAR_FUTURE)),
    Promise("stray", "On the way there, power strays by under 1% of what was sold",
            power.winding_down_does_not_stray, _changed("samples", true_kw=1e6)),
    Promise("stream", "An operator hears only of its own pools",
            notices.only_own_pools_are_streamed, _changed("notices", pool="another")),
    _probed("rights", "Each role can do what it may, and no more"),
    _probed("revoked", "A revoked identity is turned away at once, and for good"),
    _probed("mistakes", "A wrong request gets its status and a cause"),
    _probed("current", "Any node that answers lists a change that was confirmed before"),
    _probed("tables", "Ambiguous numbers, second spellings, odd ratings and first awards in the past are refused"),
    _probed("areas", "A limit on an area with no unit is refused"),
    _probed("bids", "Bids add up, and any other overlap is refused"),
    _probed("dry-run", "A dry run changes nothing, and a market gives way to the row's own setting"),
    _probed("manual", "A manual order needs a power within what is sold, a reason, and an end within a day"),
    _probed("head", "HEAD is answered as GET is"),
    _probed("limits", "What is past a limit is refused at once, with a cause, and what is within it is not"),
    _probed("fleet", "An enrolment lasts, with one slot"),
    _probed("sealed", "A sealed answer is the same on every node, and for ever"),
    _probed("statements", "A statement is never rewritten, is numbered in turn, and can be made again"),
    _probed("exports", "An export verifies, and a changed one does not"),
    _probed("exported", "An export has the series that the nodes give, and does not verify with a changed one"),
    _probed("backup", "A backup verifies against every checkpoint"),
    _probed("restore", "A restore brings back the record, and the units obey"),
    _probed("salvage", "A backup may be killed, and saves all that it can. A restore writes only to a lost pool"),
    _probed("causes", "A command ends when its node fails, and names that node"),
    _probed("restated", "A statement is the same before and after sealing, from a backup, and under later settings"),
    _probed("kept-over", "Records that a unit holds are stored through a new slot, pool or maker"),
    _probed("iec-rivals", "Two masters on slow links: no setpoint replaces a newer, and each confirmation is true"),
    _probed("membership", "Nodes are added, drained, removed and restarted under load"),
    _probed("sites", "Every group keeps its majority through the loss of a site"),
    _probed("retention", "A clock that leaps deletes nothing"),
    _probed("outage", "The substitutes for a maker do not overshoot"),
    _probed("full", "A full or hung disk is reported, and is mended without a restart"),
    _probed("vouch", "A restarted node waits for a dead one, until a person vouches"),
    _probed("replace", "One command replaces a dead node"),
    _probed("standing", "A standing target's shortfall is told with its size, again and again, and so is its end"),
    _probed("slow-links", "Targets are accepted at round trips of up to 0.8 s"),
    _probed("seq", "Accepted does not mislead, and an operator can start again"),
    _probed("clock", "A wall clock that disagrees is an alarm"),
    _probed("impossible", "A record that cannot be true is listed"),
    _probed("privacy", "The grid operator can read no owner's name"),
    _probed("status", "Condition, cover and the list of troubles are true"),
    _probed("awards", "An award is listed, shown, and kept to where that is set"),
    _probed("traded", "A schedule goes on with no operator, through a failover and a restart"),
    _probed("rejoin", "Dispatch outlives a dead member, and takes it back with any disk"),
    _probed("syncs", "A node that has lost its shared files says so, and does not stand in for one that has them"),
    _probed("stopped", "An orderly stop leaves no shared file"),
    _probed("starved", "Nodes that were starved take targets again by themselves"),
    _probed("shed", "They show what they shed, in the documented order"),
    _probed("follower", "A follower that hears no leader is not ready, and counts no unit as answering"),
    _probed("needed", "A pool goes on if a second replica fails while one warms up"),
    _probed("warm-up", "A node warms up with its ports closed, and only while its pools can spare it"),
    _probed("upgrade", "What the earlier release stored opens whole, and its programs and commands work"),
    _probed("logs", "No node logs an error or an exception"),
    _probed("recovery", "Every node comes back, and every record gets its receipt"),
]
