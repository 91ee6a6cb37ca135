package tidewell.mqtt;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;

/**
 * Cuts a large payload into messages of the same type that each cost a pool's thread about a millisecond. It looks only
 * at the lengths of fields. The cuts depend on the bytes alone, so all holders get the same pieces.
 *
 * @param entryField the repeated field, whose entries are shared out. Every piece gets all other known fields
 * @param minEntryBytes an entry outside these sizes cannot be a real one, and is left out
 */
record Pieces(
        Descriptor type, int entryField, int minEntryBytes, int maxEntryBytes, int entriesPerPiece, int bytesPerPiece) {
    /** An entry counts with its tag and length. A name has up to 64 characters, and a report at least a boot id. */
    static final Pieces HELLO = new Pieces(Hello.getDescriptor(), Hello.UNITS_FIELD_NUMBER, 3, 260, 4_096, 256 << 10);

    static final Pieces REPORTS =
            new Pieces(Reports.getDescriptor(), Reports.REPORTS_FIELD_NUMBER, 11, 8 << 10, 1_024, 32 << 10);

    /** What a packet holds of real names or reports. */
    static final int MAX_ENTRIES = 400_000;

    private static final int MAX_OTHER_BYTES = 1 << 10;

    /** Whether it is plainly one piece as it is, which is found without copying anything. */
    private boolean isWhole(ByteString payload) throws IOException {
        if (payload.size() > bytesPerPiece) {
            return false;
        }
        var in = payload.newCodedInput();
        int entries = 0;
        int otherBytes = 0;
        for (int start = 0, tag = in.readTag(); tag != 0; start = in.getTotalBytesRead(), tag = in.readTag()) {
            skipField(in, tag);
            int size = in.getTotalBytesRead() - start;
            int number = WireFormat.getTagFieldNumber(tag);
            if (isEntry(number, size)) {
                entries++;
            } else if (isShared(number)) {
                otherBytes += size;
            } else {
                return false;
            }
        }
        return entries <= entriesPerPiece && otherBytes <= MAX_OTHER_BYTES;
    }

    private static void skipField(CodedInputStream in, int tag) throws IOException {
        if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP || !in.skipField(tag)) {
            throw new InvalidProtocolBufferException("it has a group");
        }
    }

    private boolean isEntry(int field, int bytes) {
        return field == entryField && bytes >= minEntryBytes && bytes <= maxEntryBytes;
    }

    private boolean isShared(int field) {
        return field != entryField && type.findFieldByNumber(field) != null;
    }

    List<ByteString> of(ByteString payload) throws IOException {
        if (isWhole(payload)) {
            return List.of(payload);
        }
        var in = payload.newCodedInput();
        var pieces = new ArrayList<ByteString>();
        var piece = ByteString.newOutput();
        ByteString others = ByteString.EMPTY;
        int entries = 0;
        int kept = 0;
        for (int start = 0, tag = in.readTag(); tag != 0; start = in.getTotalBytesRead(), tag = in.readTag()) {
            skipField(in, tag);
            ByteString field = payload.substring(start, in.getTotalBytesRead());
            int number = WireFormat.getTagFieldNumber(tag);
            boolean isShared = isShared(number);
            // A field that this release does not know counts as an entry, and is left out.
            entries += isShared ? 0 : 1;
            if (isShared) {
                others = others.concat(field);
            } else if (isEntry(number, field.size())) {
                if (kept == entriesPerPiece || piece.size() >= bytesPerPiece) {
                    pieces.add(piece.toByteString());
                    piece.reset();
                    kept = 0;
                }
                field.writeTo(piece);
                kept++;
            }
            if (entries > MAX_ENTRIES || others.size() > MAX_OTHER_BYTES) {
                throw new InvalidProtocolBufferException(
                        "it has more than " + MAX_ENTRIES + " entries, or " + MAX_OTHER_BYTES + " bytes beside them");
            }
        }
        if (pieces.isEmpty() && kept == entries) {
            return List.of(payload);
        }
        pieces.add(piece.toByteString());
        ByteString shared = others;
        return pieces.stream()
                .map(part -> UnsafeByteOperations.unsafeWrap(shared.concat(part).toByteArray()))
                .toList();
    }
}
