package tidewell.catalog.hosting;

import java.util.List;
import tidewell.catalog.directory.Directory;
import tidewell.protocol.Clock;
import tidewell.protocol.Findings;
import tidewell.protocol.kinds.KindFinding;

/** On every node: gives its pools what the catalog has of each kind of hardware, and its polls what they have added. */
public final class KindCourier {
    /** Each coordinator leaves its findings more often than this. */
    private static final long GAP_MILLIS = 10_000;

    private final PoolHost host;
    private final Clock clock;
    private List<KindFinding> stored = List.of();
    private List<KindFinding> news = List.of();
    private long dueMillis = Long.MIN_VALUE;

    public KindCourier(PoolHost host, Clock clock) {
        this.host = host;
        this.clock = clock;
    }

    public void follow(Directory directory) {
        if (!KindKeeper.storedIn(directory).equals(stored)) {
            stored = KindKeeper.storedIn(directory);
            Findings findings = Findings.of(stored);
            news = findings.newsAmong(news);
            host.kindsStored(findings);
        }
    }

    /** For each poll. It is empty once the catalog has all that is worth keeping. */
    public List<KindFinding> news() {
        if (clock.nowMillis() >= dueMillis) {
            dueMillis = clock.nowMillis() + GAP_MILLIS;
            news = Findings.of(stored).newsAmong(host.takeKindsFound());
        }
        return news;
    }
}
