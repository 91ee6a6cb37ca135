package tidewell.replication.liveness;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Which of the group's nodes are running, and which are known not to be. Most silent ones are neither. */
public final class NodePresence {
    /** A node that was heard this recently is taken to be running. */
    static final long ALIVE_MILLIS = 1_000;

    /** One closed connection may be the network's doing. New ones that fail for this long are not. */
    private static final long REFUSING_MILLIS = 400;

    /** What a process sent before it died may be read this long after its connection closed, and is no sign of life. */
    private static final long LAST_WORDS_MILLIS = 50;

    private record Refusals(long firstMillis, long lastMillis) {}

    private final RaftTime time;
    private final Map<Integer, Long> heardMillis = new TreeMap<>();
    private final Map<Integer, Long> echoedMillis = new HashMap<>();
    private final Map<Integer, Refusals> refusals = new HashMap<>();

    public NodePresence(RaftTime time) {
        this.time = time;
    }

    public void heard(int node, long atMillis) {
        heardMillis.merge(node, atMillis, Math::max);
        refusals.computeIfPresent(node, (_, seen) -> atMillis - seen.firstMillis < LAST_WORDS_MILLIS ? seen : null);
    }

    public void disconnected(int node) {
        long nowMillis = time.runMillis();
        refusals.merge(
                node, new Refusals(nowMillis, nowMillis), (before, _) -> new Refusals(before.firstMillis, nowMillis));
    }

    public boolean alive(int node) {
        Long heard = heardMillis.get(node);
        return heard != null && time.runMillis() - heard <= ALIVE_MILLIS;
    }

    /** It has shown that it had lately heard this node. */
    public void echoed(int node, long atMillis) {
        echoedMillis.merge(node, atMillis, Math::max);
    }

    /** One that only sends is of no more use as a member than one that is silent. */
    public boolean listens(int node) {
        Long echoed = echoedMillis.get(node);
        return echoed != null && time.runMillis() - echoed <= ALIVE_MILLIS;
    }

    public List<Integer> alive() {
        return heardMillis.keySet().stream().filter(this::alive).toList();
    }

    /** Its machine answers, and says that no process is there. */
    public boolean refuses(int node) {
        Refusals seen = refusals.get(node);
        return seen != null && seen.lastMillis - seen.firstMillis >= REFUSING_MILLIS;
    }
}
