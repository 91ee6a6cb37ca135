package tidewell.mqtt;

import java.util.List;
import java.util.function.Function;
import tidewell.protocol.unit.Downlink;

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
            case RECEIPTS ->
                halves(
                        whole.getReceipts().getReceiptsList(),
                        half -> Downlink.newBuilder()
                                .setReceipts(whole.getReceipts().toBuilder()
                                        .clearReceipts()
                                        .addAllReceipts(half)));
            case STANDBY, KIND_NOT_SET -> List.of();
        };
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
