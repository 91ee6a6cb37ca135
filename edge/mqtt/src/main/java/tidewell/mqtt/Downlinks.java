package tidewell.mqtt;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Receipts;
import tidewell.protocol.unit.ShardHolders;

/** Splits a batch. Its entries are each for one unit, so two halves mean what the whole did. */
final class Downlinks {
    private Downlinks() {}

    /** Empty if it has fewer than two entries. */
    static List<Downlink> halves(Downlink whole) {
        return switch (whole.getKindCase()) {
            case WELCOME ->
                halves(
                        whole.getWelcome().getUnitsList(),
                        half -> Downlink.newBuilder()
                                .setWelcome(whole.getWelcome().toBuilder()
                                        .clearUnits()
                                        .addAllUnits(half)));
            case COMMANDS ->
                halves(
                        whole.getCommands().getCommandsList(),
                        half -> Downlink.newBuilder()
                                .setCommands(whole.getCommands().toBuilder()
                                        .clearCommands()
                                        .addAllCommands(half)));
            case RECEIPTS -> halves(whole.getReceipts());
            case STANDBY, KIND_NOT_SET -> List.of();
        };
    }

    /**
     * A Welcome that names only the holders of this slot's bucket, which are all that a single unit needs. Empty if it
     * names no others.
     */
    static Optional<Downlink> withOneBucket(Downlink whole, int slot) {
        var welcome = whole.getWelcome().toBuilder();
        for (int bucket = 0; bucket < welcome.getShardsCount(); bucket++) {
            if (bucket != slot % welcome.getShardsCount()) {
                welcome.setShards(bucket, ShardHolders.getDefaultInstance());
            }
        }
        return Optional.of(Downlink.newBuilder().setWelcome(welcome).build()).filter(less -> !less.equals(whole));
    }

    private static List<Downlink> halves(Receipts whole) {
        if (whole.getReceiptsCount() > 0 && whole.getAddressedCount() > 0) {
            return Stream.of(
                            whole.toBuilder().clearAddressed(),
                            whole.toBuilder().clearReceipts())
                    .map(part -> Downlink.newBuilder().setReceipts(part).build())
                    .toList();
        }
        return whole.getAddressedCount() == 0
                ? halves(
                        whole.getReceiptsList(),
                        half -> Downlink.newBuilder()
                                .setReceipts(Receipts.newBuilder().addAllReceipts(half)))
                : halves(
                        whole.getAddressedList(),
                        half -> Downlink.newBuilder()
                                .setReceipts(Receipts.newBuilder().addAllAddressed(half)));
    }

    private static <T> List<Downlink> halves(List<T> entries, Function<List<T>, Downlink.Builder> batch) {
        int middle = entries.size() / 2;
        return middle == 0
                ? List.of()
                : List.of(
                        batch.apply(entries.subList(0, middle)).build(),
                        batch.apply(entries.subList(middle, entries.size())).build());
    }
}
