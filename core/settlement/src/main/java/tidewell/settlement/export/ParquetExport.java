package tidewell.settlement.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import tidewell.settlement.query.Outcome;
import tidewell.settlement.query.Scan;
import tidewell.settlement.query.Slice;
import tidewell.settlement.segment.Block;
import tidewell.settlement.statement.Edition;
import tidewell.settlement.wire.Revision;

/**
 * Streams the commands as Parquet, with the columns of the CSV. It uses Parquet's own metadata classes and writes the
 * pages itself, because the stock writer needs Hadoop on the class path.
 */
public final class ParquetExport {
    private static final byte[] MAGIC = "PAR1".getBytes(UTF_8);
    private static final int ROWS_PER_GROUP = 1 << 18;

    private final List<ParquetColumn> columns = new ArrayList<>();
    private final ParquetColumn pool = column("pool", Type.BYTE_ARRAY);
    private final ParquetColumn epoch = column("epoch", Type.INT64);
    private final ParquetColumn revision = column("revision", Type.INT32);
    private final ParquetColumn token = column("token", Type.INT64);
    private final ParquetColumn unit = column("unit", Type.BYTE_ARRAY);
    private final ParquetColumn setpoint = column("setpoint_w", Type.INT32);
    private final ParquetColumn delivered = column("delivered_w", Type.INT32);
    private final ParquetColumn inForce = column("in_force_ms", Type.INT32);
    private final ParquetColumn outcome = column("outcome", Type.BYTE_ARRAY);
    private final ParquetColumn hold = column("hold_ms", Type.INT32);
    private final ParquetColumn owner = column("owner", Type.BYTE_ARRAY);
    private final ParquetColumn proposed = column("proposed_us", Type.INT64);

    private final @Nullable ParquetColumn impossible;
    private final @Nullable ParquetColumn doubt;
    private final @Nullable ParquetColumn timeInDoubt;
    private final List<RowGroup> groups = new ArrayList<>();
    private final OutputStream out;
    private final byte[] poolName;
    private long fileOffset = MAGIC.length;
    private int rowsInGroup;

    private ParquetExport(String poolName, Edition edition, OutputStream out) {
        impossible = edition.includes(Edition.THIRD) ? column("impossible", Type.BYTE_ARRAY) : null;
        doubt = edition.includes(Edition.SEVENTH) ? column("doubt_j", Type.INT64) : null;
        timeInDoubt = edition.includes(Edition.NINTH) ? column("time_in_doubt", Type.BOOLEAN) : null;
        this.poolName = poolName.getBytes(UTF_8);
        this.out = out;
    }

    public static void commands(Scan scan, Edition edition, OutputStream out) throws IOException {
        var export = new ParquetExport(scan.pool(), edition, out);
        out.write(MAGIC);
        scan.rows(export::add);
        export.endGroup();
        export.writeFooter(edition == Edition.FIRST ? SchemaElement::unsetLogicalType : _ -> {});
    }

    private ParquetColumn column(String name, Type type) {
        columns.add(new ParquetColumn(name, type));
        return columns.getLast();
    }

    private void add(Slice slice, int unitIndex, int row, Outcome fate) throws IOException {
        Block block = slice.block();
        Revision command = slice.revisions().all().get(block.revision()[row]);
        pool.addText(poolName);
        epoch.addLong(command.getAllocation().getEpoch());
        revision.addInt(command.getAllocation().getRevision());
        token.addLong(slice.token(row));
        unit.addText(slice.name(unitIndex).getBytes(UTF_8));
        setpoint.addInt(block.setpointWatts()[row]);
        if (fate == Outcome.APPLIED) {
            delivered.addInt(block.deliveredWatts()[row]);
            inForce.addInt(block.inForceMillis()[row]);
        } else {
            delivered.addNull();
            inForce.addNull();
        }
        outcome.addText(fate.word().getBytes(UTF_8));
        hold.addInt(block.holdMillis()[row]);
        owner.addText(slice.owner(unitIndex, row).getBytes(UTF_8));
        proposed.addLong(command.getAllocation().getProposedUs());
        if (impossible != null) {
            slice.impossible(row)
                    .map(flaw -> flaw.word().getBytes(UTF_8))
                    .ifPresentOrElse(impossible::addText, impossible::addNull);
        }
        if (doubt != null) {
            block.counters().get(row).knownDoubtJoules().ifPresentOrElse(doubt::addLong, doubt::addNull);
        }
        if (timeInDoubt != null) {
            timeInDoubt.addFlag(slice.revisions().timeInDoubt(block.revision()[row]));
        }
        if (++rowsInGroup == ROWS_PER_GROUP) {
            endGroup();
        }
    }

    private void endGroup() throws IOException {
        if (rowsInGroup == 0) {
            return;
        }
        var chunks = new ArrayList<ColumnChunk>();
        long plainBytes = 0;
        for (ParquetColumn column : columns) {
            ColumnChunk chunk = column.flush(out, fileOffset);
            fileOffset += chunk.getMeta_data().getTotal_compressed_size();
            plainBytes += chunk.getMeta_data().getTotal_uncompressed_size();
            chunks.add(chunk);
        }
        groups.add(new RowGroup(chunks, plainBytes, rowsInGroup));
        rowsInGroup = 0;
    }

    private void writeFooter(Consumer<SchemaElement> amend) throws IOException {
        var schema = new ArrayList<>(List.of(new SchemaElement("settlement").setNum_children(columns.size())));
        columns.forEach(column -> schema.add(column.schema()));
        schema.forEach(amend);
        long rows = groups.stream().mapToLong(RowGroup::getNum_rows).sum();
        var footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(new FileMetaData(1, schema, rows, groups), footer);
        footer.writeTo(out);
        out.write(
                ParquetColumn.littleEndian(Integer.BYTES).putInt(footer.size()).array());
        out.write(MAGIC);
    }
}
