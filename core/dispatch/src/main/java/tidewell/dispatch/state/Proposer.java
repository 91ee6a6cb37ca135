package tidewell.dispatch.state;

import java.util.EnumSet;
import java.util.Set;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.Entry;

/** Puts entries into the log under one token, with at most one of each kind in flight. Notices are not held back. */
public final class Proposer {
    private final ReplicatedLog log;
    private final long token;
    private final Set<Entry.KindCase> inFlight = EnumSet.noneOf(Entry.KindCase.class);

    public Proposer(ReplicatedLog log) {
        this.log = log;
        this.token = log.term();
    }

    public long token() {
        return token;
    }

    public boolean idle(Entry.KindCase kind) {
        return !inFlight.contains(kind);
    }

    /** Says false if the entry will never take effect. */
    public boolean propose(Entry.Builder entry) {
        if (log.term() != token || !log.propose(entry.setToken(token).build().toByteString())) {
            return false;
        }
        inFlight.add(entry.getKindCase());
        return true;
    }

    public void committed(Entry entry) {
        inFlight.remove(entry.getKindCase());
    }
}
