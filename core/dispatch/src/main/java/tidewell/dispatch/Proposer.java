package tidewell.dispatch;

import java.util.EnumSet;
import java.util.Set;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.Entry;

/** Puts entries into the log under one token, with at most one of each kind in flight. Notices are not held back. */
final class Proposer {
    private final ReplicatedLog log;
    private final long token;
    private final Set<Entry.KindCase> inFlight = EnumSet.noneOf(Entry.KindCase.class);

    Proposer(ReplicatedLog log) {
        this.log = log;
        this.token = log.term();
    }

    long token() {
        return token;
    }

    boolean idle(Entry.KindCase kind) {
        return !inFlight.contains(kind);
    }

    /** Says false if the entry will never take effect. */
    boolean propose(Entry.Builder entry) {
        if (log.term() != token || !log.propose(entry.setToken(token).build().toByteString())) {
            return false;
        }
        inFlight.add(entry.getKindCase());
        return true;
    }

    void committed(Entry entry) {
        inFlight.remove(entry.getKindCase());
    }
}
