package tidewell.settlement.export;

import static tidewell.settlement.export.CsvExport.kilo;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import tidewell.common.Words;
import tidewell.protocol.Shards;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Notice;
import tidewell.settlement.query.Outcome;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Slice;
import tidewell.settlement.query.Times;
import tidewell.settlement.segment.Block;
import tidewell.settlement.wire.Revision;
import tidewell.web.Json;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.exc.JacksonIOException;

/** All that is known of one epoch. It is written field by field, since binding records made a first query slow. */
public final class EpochJson {
    private final JsonGenerator json;
    private final long maxCommands;
    private final Map<Outcome, long[]> byOutcome = new EnumMap<>(Outcome.class);
    private long commands;

    private EpochJson(JsonGenerator json, long maxCommands) {
        this.json = json;
        this.maxCommands = maxCommands;
    }

    /**
     * False, with nothing written, if no target has this epoch. The scan selects one epoch. Commands past the limit are
     * only counted.
     */
    public static boolean write(Scan scan, long maxCommands, OutputStream out) throws IOException {
        var revisions = new ArrayList<Revision>();
        scan.poolRevisions(revisions::add);
        if (revisions.isEmpty()) {
            return false;
        }
        // It is never closed, since that would complete the brackets of an answer that has failed.
        JsonGenerator json = Json.MAPPER.createGenerator(out);
        try {
            new EpochJson(json, maxCommands).write(scan, revisions);
            json.flush();
        } catch (JacksonIOException gone) {
            throw gone.getCause();
        }
        return true;
    }

    private void write(Scan scan, List<Revision> revisions) throws IOException {
        Allocation target = revisions.getFirst().getAllocation();
        json.writeStartObject()
                .writeStringProperty("pool", scan.pool())
                .writeNumberProperty("epoch", target.getEpoch())
                .writeNumberProperty("seq", target.getSeq())
                .writeNumberProperty("target_kw", kilo(target.getTargetW()))
                .writeNumberProperty("scheduled_kw", kilo(target.getScheduledW()))
                .writeBooleanProperty("carried_on", target.getKeptMs() > 0)
                .writeStringProperty("due", Times.text(target.getDueUs()))
                .writeBooleanProperty("time_in_doubt", target.getTimeInDoubt())
                .writeBooleanProperty("outdated", target.getOutdated());
        if (target.hasOrder()) {
            json.writeNumberProperty("order", target.getOrder().getNumber());
        }
        json.writeArrayPropertyStart("revisions");
        revisions.forEach(this::revision);
        json.writeEndArray().writeArrayPropertyStart("notices");
        scan.notices(this::notice);
        json.writeEndArray().writeArrayPropertyStart("commands");
        scan.rows(this::command);
        json.writeEndArray().writeObjectPropertyStart("outcomes");
        byOutcome.forEach((outcome, count) -> json.writeNumberProperty(outcome.word(), count[0]));
        json.writeEndObject().writeEndObject();
    }

    private void revision(Revision revision) {
        Allocation allocation = revision.getAllocation();
        json.writeStartObject()
                .writeNumberProperty("revision", allocation.getRevision())
                .writeNumberProperty("token", revision.getToken())
                .writeNumberProperty("node", allocation.getNode())
                .writeStringProperty("proposed", Times.text(allocation.getProposedUs()))
                .writeBooleanProperty("time_in_doubt", allocation.getTimeInDoubt())
                .writeNumberProperty("target_kw", kilo(allocation.getTargetW()))
                .writeNumberProperty("allocated_kw", kilo(allocation.getAllocatedW()))
                .writeNumberProperty("held_kw", kilo(allocation.getHeldW()))
                .writeNumberProperty("short_kw", kilo(allocation.getShortW()))
                .writeNumberProperty("if_heard_kw", kilo(allocation.getIfHeardW()))
                .writeNumberProperty("unknown_kw", kilo(allocation.getUnknownW()))
                .writeEndObject();
    }

    private void notice(Notice notice) {
        json.writeStartObject()
                .writeStringProperty("kind", Words.of(notice.getKind()))
                .writeNumberProperty("kw", kilo(notice.getWatts()))
                .writeStringProperty("cause", notice.getCause())
                .writeBooleanProperty("awaiting_meters", notice.getAwaitingMeters())
                .writeNumberProperty("node", notice.getNode())
                .writeStringProperty("raised", Times.text(notice.getRaisedUs()))
                .writeBooleanProperty("time_in_doubt", notice.getTimeInDoubt())
                .writeEndObject();
    }

    private void command(Slice slice, int unit, int row, Outcome outcome) {
        byOutcome.computeIfAbsent(outcome, _ -> new long[1])[0]++;
        if (commands++ >= maxCommands) {
            return;
        }
        Block block = slice.block();
        json.writeStartObject()
                .writeStringProperty("unit", slice.name(unit))
                .writeNumberProperty(
                        "revision", Stamp.revision(slice.revisions().stamps()[block.revision()[row]]))
                .writeNumberProperty("setpoint_w", block.setpointWatts()[row])
                .writeNumberProperty("hold_ms", block.holdMillis()[row])
                .writeStringProperty("outcome", outcome.word());
        if (slice.shard() != Shards.NONE) {
            json.writeNumberProperty("shard", slice.shard());
        }
        if (outcome == Outcome.APPLIED) {
            json.writeNumberProperty("delivered_w", block.deliveredWatts()[row])
                    .writeNumberProperty("in_force_ms", block.inForceMillis()[row]);
            slice.impossible(row).ifPresent(flaw -> json.writeStringProperty("impossible", flaw.word()));
            block.counters()
                    .get(row)
                    .knownDoubtJoules()
                    .ifPresent(joules -> json.writeNumberProperty("doubt_j", joules));
        }
        json.writeEndObject();
    }
}
