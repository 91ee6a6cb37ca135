package tidewell.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import tidewell.protocol.log.AllocationColumns;
import tidewell.protocol.log.SetpointColumns;

/** The commands of an encoded revision by column, without its keep-alives. */
public record LoggedCommands(int[] slots, int[] watts, int[] holdMillis) {
    private static final Parser<AllocationColumns> PARSER = DiscardUnknownFieldsParser.wrap(AllocationColumns.parser());

    public static LoggedCommands in(ByteString entry) {
        SetpointColumns columns = PackedLists.parse(
                        PARSER, PackedLists.ofEntry(entry).getAllocation())
                .getSetpoints();
        return new LoggedCommands(
                PackedLists.unsigned(columns.getSlots()),
                PackedLists.signed(columns.getWatts()),
                PackedLists.unsigned(columns.getHoldMs()));
    }
}
