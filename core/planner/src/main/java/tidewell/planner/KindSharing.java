package tidewell.planner;

import java.util.List;
import java.util.function.IntConsumer;
import tidewell.planner.estimate.Makers;
import tidewell.planner.estimate.TrackedUnit;
import tidewell.protocol.Findings;

/** One planner's dealings with its node's {@link KindExchange}. */
final class KindSharing {
    private static final double EVERY_SECONDS = 5;

    private final KindExchange exchange;
    private final Makers makers;
    private Findings taken = Findings.NONE;
    private String log = "";
    private double dueSeconds;

    KindSharing(KindExchange exchange, Makers makers) {
        this.exchange = exchange;
        this.makers = makers;
    }

    /** It comes before the units are enrolled, so that they start from what is known of their kinds. */
    void enrolling(String name) {
        log = name;
        Findings stored = exchange.stored();
        makers.startFrom((maker, number) -> stored.knownTo(name, maker, number));
    }

    /** Tells the listener the slot of each unit whose kind has learned something. */
    @SuppressWarnings("ReferenceEquality")
    void share(List<TrackedUnit> units, double nowSeconds, IntConsumer taught) {
        if (exchange.stored() != taken) {
            taken = exchange.stored();
            enrolling(log);
            makers.teachUnmeasured(units, taught);
        }
        if (nowSeconds >= dueSeconds) {
            dueSeconds = nowSeconds + EVERY_SECONDS;
            exchange.found(log, makers.findings(log));
        }
    }
}
