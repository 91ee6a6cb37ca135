package tidewell.settlement.export;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import tidewell.settlement.segment.Compression;

/** Gathers one column of a row group, and writes it as a single plain page under zstd. */
final class ParquetColumn {
    private static final int ZSTD_LEVEL = 3;

    private final String name;
    private final Type type;
    private final BitSet present = new BitSet();
    private ByteBuffer values = littleEndian(1 << 16);
    private int rows;

    ParquetColumn(String name, Type type) {
        this.name = name;
        this.type = type;
    }

    static ByteBuffer littleEndian(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** The format demands both annotations of text: the logical type, and the converted one for old readers. */
    SchemaElement schema() {
        var element = new SchemaElement(name).setType(type).setRepetition_type(FieldRepetitionType.OPTIONAL);
        return type == Type.BYTE_ARRAY
                ? element.setConverted_type(ConvertedType.UTF8).setLogicalType(LogicalType.STRING(new StringType()))
                : element;
    }

    void addInt(int value) {
        next(Integer.BYTES).putInt(value);
    }

    void addLong(long value) {
        next(Long.BYTES).putLong(value);
    }

    void addText(byte[] utf8) {
        next(Integer.BYTES + utf8.length).putInt(utf8.length).put(utf8);
    }

    /** They are packed eight to a byte, from its lowest bit. Such a column has no nulls. */
    void addFlag(boolean value) {
        int bit = rows % Byte.SIZE;
        ByteBuffer buffer = next(1);
        int at = bit == 0 ? buffer.put((byte) 0).position() - 1 : buffer.position() - 1;
        buffer.put(at, (byte) (buffer.get(at) | (value ? 1 << bit : 0)));
    }

    void addNull() {
        rows++;
    }

    ColumnChunk flush(OutputStream out, long fileOffset) throws IOException {
        byte[] page = page();
        byte[] packed = Compression.pack(page, ZSTD_LEVEL);
        var header = new ByteArrayOutputStream();
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, page.length, packed.length)
                        .setData_page_header(new DataPageHeader(rows, Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
                header);
        header.writeTo(out);
        out.write(packed);
        var metadata = new ColumnMetaData(
                type,
                List.of(Encoding.PLAIN, Encoding.RLE),
                List.of(name),
                CompressionCodec.ZSTD,
                rows,
                (long) header.size() + page.length,
                (long) header.size() + packed.length,
                fileOffset);
        rows = 0;
        present.clear();
        values.clear();
        return new ColumnChunk(0).setMeta_data(metadata);
    }

    /** The definition levels, as one bit-packed run after its length, and then the values. */
    private byte[] page() throws IOException {
        int groups = Math.ceilDiv(rows, Byte.SIZE);
        byte[] runHeader = new byte[CodedOutputStream.computeUInt32SizeNoTag(groups << 1 | 1)];
        CodedOutputStream.newInstance(runHeader).writeUInt32NoTag(groups << 1 | 1);
        return littleEndian(Integer.BYTES + runHeader.length + groups + values.position())
                .putInt(runHeader.length + groups)
                .put(runHeader)
                .put(Arrays.copyOf(present.toByteArray(), groups))
                .put(values.flip())
                .array();
    }

    private ByteBuffer next(int bytes) {
        present.set(rows++);
        if (values.remaining() < bytes) {
            values = littleEndian(2 * values.capacity() + bytes).put(values.flip());
        }
        return values;
    }
}
