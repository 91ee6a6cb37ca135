package tidewell.settlement.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;

/** A repeated field of whole numbers, written as they come. A message's bytes and these, joined, are the message with the field. */
final class PackedColumn {
    private static final int LONGEST_NUMBER_BYTES = 10;

    /** Takes each without a tag. */
    final CodedOutputStream numbers;

    private final int field;
    private final byte[] bytes;

    PackedColumn(int field, int mostNumbers) {
        this.field = field;
        bytes = new byte[mostNumbers * LONGEST_NUMBER_BYTES];
        numbers = CodedOutputStream.newInstance(bytes);
    }

    ByteString encoded() {
        ByteString packed = UnsafeByteOperations.unsafeWrap(bytes, 0, numbers.getTotalBytesWritten());
        return UnknownFieldSet.newBuilder()
                .addField(
                        field,
                        UnknownFieldSet.Field.newBuilder()
                                .addLengthDelimited(packed)
                                .build())
                .build()
                .toByteString();
    }
}
