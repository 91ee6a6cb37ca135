package tidewell.settlement.export;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import tidewell.common.RevertTimes;
import tidewell.common.SlowLimits;
import tidewell.common.TableWriter;
import tidewell.common.Words;
import tidewell.protocol.Reverts;
import tidewell.protocol.Shards;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Change;
import tidewell.protocol.log.FormerOwner;
import tidewell.protocol.log.Notice;
import tidewell.protocol.log.Unit;
import tidewell.settlement.query.Outcome;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Slice;
import tidewell.settlement.query.Times;
import tidewell.settlement.query.Unmatched;
import tidewell.settlement.segment.Block;
import tidewell.settlement.segment.RecordLimits;
import tidewell.settlement.statement.Edition;
import tidewell.settlement.wire.Revision;

/** The record's tables. */
public final class CsvExport {
    private CsvExport() {}

    /** Which commands get a row. */
    public enum Rows {
        ALL,
        UNHEARD,
        IMPOSSIBLE;

        boolean has(Slice slice, int row, Outcome outcome) {
            return switch (this) {
                case ALL -> true;
                case UNHEARD -> outcome == Outcome.UNHEARD;
                case IMPOSSIBLE -> slice.impossible(row).isPresent();
            };
        }
    }

    public static void commands(Scan scan, Rows rows, Edition edition, OutputStream out) throws IOException {
        var table = TableWriter.to(
                out,
                "pool,epoch,revision,token,unit,setpoint_w,delivered_w,in_force_ms,outcome,hold_ms,owner,proposed_us"
                        + (edition.includes(Edition.THIRD) ? ",impossible" : "")
                        + (edition.includes(Edition.SEVENTH) ? ",doubt_j" : "") + timeInDoubt(edition));
        scan.rows((slice, unit, row, outcome) -> {
            if (!rows.has(slice, row, outcome)) {
                return;
            }
            Block block = slice.block();
            Revision revision = slice.revisions().all().get(block.revision()[row]);
            Allocation allocation = revision.getAllocation();
            table.text(scan.pool()).whole(allocation.getEpoch()).whole(allocation.getRevision());
            table.whole(slice.token(row)).text(slice.name(unit)).whole(block.setpointWatts()[row]);
            if (outcome == Outcome.APPLIED) {
                table.whole(block.deliveredWatts()[row]).whole(block.inForceMillis()[row]);
            } else {
                table.empty().empty();
            }
            table.text(outcome.word()).whole(block.holdMillis()[row]).text(slice.owner(unit, row));
            table.whole(allocation.getProposedUs());
            if (edition.includes(Edition.THIRD)) {
                table.text(
                        slice.impossible(row).map(RecordLimits.Impossible::word).orElse(""));
            }
            if (edition.includes(Edition.SEVENTH)) {
                block.counters().get(row).knownDoubtJoules().ifPresentOrElse(table::whole, table::empty);
            }
            endRow(slice.revisions().timeInDoubt(block.revision()[row]), edition, table);
        });
        table.flush();
    }

    public static void revisions(Scan scan, Edition edition, OutputStream out) throws IOException {
        var table = TableWriter.to(
                out,
                "pool,epoch,revision,seq,target_kw,allocated_kw,held_kw,short_kw,node,proposed_us,token,due_us,outdated"
                        + (edition.includes(Edition.THIRD) ? ",shard" : "")
                        + (edition.includes(Edition.FOURTH) ? ",scheduled_kw,carried_on" : "")
                        + (edition.includes(Edition.SIXTH) ? ",if_heard_kw" : "")
                        + (edition.includes(Edition.SEVENTH) ? ",unknown_kw,order" : "") + timeInDoubt(edition));
        scan.revisions(logged -> {
            Revision revision = logged.revision();
            Allocation allocation = revision.getAllocation();
            table.text(scan.pool())
                    .whole(allocation.getEpoch())
                    .whole(allocation.getRevision())
                    .whole(allocation.getSeq());
            table.number(kilo(allocation.getTargetW())).number(kilo(allocation.getAllocatedW()));
            table.number(kilo(allocation.getHeldW())).number(kilo(allocation.getShortW()));
            table.whole(allocation.getNode()).whole(allocation.getProposedUs()).whole(revision.getToken());
            table.whole(allocation.getDueUs()).text(Boolean.toString(allocation.getOutdated()));
            if (edition.includes(Edition.THIRD)) {
                wholeIf(logged.shard() != Shards.NONE, logged.shard(), table);
            }
            if (edition.includes(Edition.FOURTH)) {
                table.number(kilo(allocation.getScheduledW())).text(Boolean.toString(allocation.getKeptMs() > 0));
            }
            if (edition.includes(Edition.SIXTH)) {
                table.number(kilo(allocation.getIfHeardW()));
            }
            if (edition.includes(Edition.SEVENTH)) {
                table.number(kilo(allocation.getUnknownW()));
                wholeIf(allocation.hasOrder(), allocation.getOrder().getNumber(), table);
            }
            endRow(allocation.getTimeInDoubt(), edition, table);
        });
        table.flush();
    }

    public static void changes(Scan scan, OutputStream out) throws IOException {
        var table = TableWriter.to(out, "pool,time,by,subject,name,column,before,after,reason,asked,time_in_doubt");
        Predicate<Change.Item> selected = item -> scan.selection()
                .unit()
                .map(unit -> item.getSubject() == Change.Item.Subject.UNIT
                        && (item.getName().isEmpty() || item.getName().equals(unit)))
                .orElse(true);
        scan.changes(change -> change.getItemsList().stream().filter(selected).forEach(item -> {
            table.text(scan.pool()).text(Times.text(change.getTakenUs())).text(change.getBy());
            table.text(Words.of(item.getSubject())).text(item.getName()).text(item.getColumn());
            table.value(item.getBefore()).value(item.getAfter());
            table.text(change.getReason()).text(Times.text(change.getAskedUs()));
            endRow(change.getTimeInDoubt(), Edition.CURRENT, table);
        }));
        table.flush();
    }

    public static void notices(Scan scan, Edition edition, OutputStream out) throws IOException {
        var table = TableWriter.to(
                out,
                "pool,epoch,kind,kw,cause,node,raised_us" + (edition.includes(Edition.THIRD) ? ",seq,repeat" : "")
                        + (edition.includes(Edition.FIFTH) ? ",awaiting_meters" : "") + timeInDoubt(edition));
        Scan.Visitor<Notice> row = notice -> {
            table.text(scan.pool()).whole(notice.getEpoch()).text(Words.of(notice.getKind()));
            table.number(kilo(notice.getWatts())).text(notice.getCause());
            table.whole(notice.getNode()).whole(notice.getRaisedUs());
            if (edition.includes(Edition.THIRD)) {
                wholeIf(notice.hasSeq(), notice.getSeq(), table);
                table.whole(notice.getRepeat());
            }
            if (edition.includes(Edition.FIFTH)) {
                table.text(Boolean.toString(notice.getAwaitingMeters()));
            }
            endRow(notice.getTimeInDoubt(), edition, table);
        };
        if (edition.includes(Edition.FIFTH)) {
            scan.notices(row);
        } else {
            scan.noticesOfRevisions(row);
        }
        table.flush();
    }

    public static void availability(Scan scan, OutputStream out) throws IOException {
        var table = TableWriter.to(
                out,
                "pool,minute,unit,owner,state,baseline_w,charge_pct,discharge_limit_w,charge_limit_w,time_in_doubt");
        scan.availability(row -> {
            table.text(scan.pool())
                    .text(Times.text(row.minuteMicros()))
                    .text(row.unit())
                    .text(row.owner())
                    .text(Words.of(row.state()));
            row.values().forEach(value -> wholeIf(value.isPresent(), value.orElse(0), table));
            endRow(row.call().getTimeInDoubt(), Edition.CURRENT, table);
        });
        table.flush();
    }

    public static void unmatched(Scan scan, Edition edition, OutputStream out) throws IOException {
        var table = TableWriter.to(out, "pool,epoch,revision,unit,delivered_w,in_force_ms,owner");
        scan.unmatched(edition.includes(Edition.EIGHTH) ? Unmatched.Kind.ALL : Unmatched.Kind.EACH_COPY, row -> {
            table.text(scan.pool()).whole(Stamp.epoch(row.stamp())).whole(Stamp.revision(row.stamp()));
            table.text(row.unit()).whole(row.deliveredWatts()).whole(row.inForceMillis());
            table.text(row.owner()).endRow();
        });
        table.flush();
    }

    /** The fleet as a table that enrols each unit in the slot that it has now. */
    public static void units(String pool, List<Unit> bySlot, OutputStream out) {
        // A log cannot tell whether the name of a retired slot is in service in another.
        units(pool, bySlot, unit -> unit.getStanding() == Unit.Standing.RETIRED, out);
    }

    public static void units(String pool, List<Unit> bySlot, Predicate<Unit> superseded, OutputStream out) {
        boolean areas = bySlot.stream().anyMatch(unit -> !unit.getArea().isEmpty());
        boolean reverts = bySlot.stream().anyMatch(unit -> Reverts.outlastMillis(unit) > 0);
        boolean slow = bySlot.stream().anyMatch(unit -> (unit.getReadingEveryMs() | unit.getWritesPerDay()) != 0);
        var table = TableWriter.to(
                out,
                "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,owner,standing,superseded,meter_lag_ms,command_gap_ms,former_owner,owner_from,meter_error_pct"
                        + (areas ? ",area" : "")
                        + (reverts ? ",revert_ms,command_delay_ms" : "")
                        + (slow ? ",reading_every_ms,writes_per_day" : ""));
        for (Unit unit : bySlot) {
            table.text(unit.getName());
            table.text(pool).text(unit.getMaker()).text(unit.getDirect() ? "direct" : "cloud");
            table.number(kilo(unit.getDischargeW()))
                    .number(kilo(unit.getChargeW()))
                    .number(kilo(unit.getCapacityWh()));
            table.text(unit.getOwner()).text(Words.of(unit.getStanding()));
            table.text(Boolean.toString(superseded.test(unit)));
            table.whole(unit.getMeterLagMs()).whole(unit.getCommandGapMs());
            Optional<FormerOwner> former =
                    unit.getFormerOwnersList().reversed().stream().findFirst();
            table.text(former.map(FormerOwner::getOwner).orElse(""));
            table.text(former.map(last -> Times.text(last.getUntilUs() / 1_000_000 * 1_000_000))
                    .orElse(""));
            table.number(unit.getMeterErrorPermille() / 10.0);
            if (areas) {
                table.text(unit.getArea());
            }
            if (reverts) {
                new RevertTimes(unit.getRevertMs(), unit.getCommandDelayMs()).writeTo(table);
            }
            if (slow) {
                new SlowLimits(unit.getReadingEveryMs(), unit.getWritesPerDay()).writeTo(table);
            }
            table.endRow();
        }
        table.flush();
    }

    private static String timeInDoubt(Edition edition) {
        return edition.includes(Edition.NINTH) ? ",time_in_doubt" : "";
    }

    private static void endRow(boolean timeInDoubt, Edition edition, TableWriter table) {
        if (edition.includes(Edition.NINTH)) {
            table.text(Boolean.toString(timeInDoubt));
        }
        table.endRow();
    }

    private static void wholeIf(boolean known, long value, TableWriter table) {
        if (known) {
            table.whole(value);
        } else {
            table.empty();
        }
    }

    static double kilo(long watts) {
        return watts / 1_000.0;
    }
}
