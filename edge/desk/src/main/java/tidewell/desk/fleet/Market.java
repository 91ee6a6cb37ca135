package tidewell.desk.fleet;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.catalog.wire.PoolEdit;
import tidewell.common.Table;
import tidewell.common.TextFiles;
import tidewell.common.Words;
import tidewell.protocol.log.PoolSettings;

/** The settings that go with a market. docs/reference/pool-settings.md says which are its rules, and which our choice. */
enum Market {
    DE_AFRR(4_000, 300_000, 5, 10),
    BE_AFRR(4_000, 300_000, 7.5, 100),
    PJM(2_000, 10_000, 5, 50);

    private final int periodMillis;
    private final int deadlineMillis;
    private final double bandPct;
    private final double bandFloorPct;

    Market(int periodMillis, int deadlineMillis, double bandPct, double bandFloorPct) {
        this.periodMillis = periodMillis;
        this.deadlineMillis = deadlineMillis;
        this.bandPct = bandPct;
        this.bandFloorPct = bandFloorPct;
    }

    void setIn(PoolEdit.Builder edit) {
        edit.addAllGiven(List.of(
                        PoolSettings.PERIOD_MS_FIELD_NUMBER,
                        PoolSettings.DEADLINE_MS_FIELD_NUMBER,
                        PoolSettings.BAND_PCT_FIELD_NUMBER,
                        PoolSettings.BAND_FLOOR_PCT_FIELD_NUMBER))
                .getSettingsBuilder()
                .setPeriodMs(periodMillis)
                .setDeadlineMs(deadlineMillis)
                .setBandPct(bandPct)
                .setBandFloorPct(bandFloorPct);
    }

    static Market in(Table row, String column) {
        String name = row.text(column);
        return Stream.of(values())
                .filter(market -> market.word().equalsIgnoreCase(name.replace('_', '-')))
                .findAny()
                .orElseThrow(() -> row.error(
                        column,
                        TextFiles.quote(name) + " is not known. Use one of: "
                                + Stream.of(values()).map(Market::word).collect(Collectors.joining(", ")) + "."));
    }

    private String word() {
        return Words.of(this).replace('_', '-');
    }
}
