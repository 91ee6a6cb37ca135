package tidewell.verification.node;

import java.util.List;

/** What a pool is held to. A market's figures are those of docs/reference/pool-settings.md. */
record Terms(String market, int periodMillis, int deadlineMillis, double mostBandPct, int floorPct) {
    static final List<Terms> MARKETS = List.of(
            new Terms("de-afrr", 4_000, 300_000, 5, 10),
            new Terms("be-afrr", 4_000, 300_000, 7.5, 100),
            new Terms("pjm", 2_000, 10_000, 5, 50));
}
