package tidewell.node.runtime;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/** Counts what a node has taken in and turned away since it started. Any thread may use it. */
public final class NodeCounters {
    /** What is counted. */
    public enum Count {
        REPORT_MESSAGES("Messages of reports read from units and clouds"),
        REPORT_MESSAGES_SHED("Messages of reports dropped because a pool's inbox was full"),
        DOWNLINKS("Messages sent to units and clouds"),
        DOWNLINKS_SHED(
                "Messages to units and clouds dropped because they were late or too large, or the link was backed up"),
        CLIENTS_REJECTED("MQTT connections refused, or closed for breaking the protocol or a limit"),
        PEER_BYTES_SENT("Bytes of messages sent to other nodes"),
        PEER_MESSAGES_SHED("Messages to or from other nodes dropped because a queue was full"),
        PLANNER_FAILURES("Reports and plans on which a planner failed, through a bug of its own"),
        REPLICA_FAILURES("Times that a pool's replica failed and was started afresh");

        private final String meaning;

        Count(String meaning) {
            this.meaning = meaning;
        }

        public String meaning() {
            return meaning;
        }
    }

    private final Map<Count, LongAdder> counts = new EnumMap<>(Count.class);

    public NodeCounters() {
        for (Count count : Count.values()) {
            counts.put(count, new LongAdder());
        }
    }

    public void add(Count count) {
        add(count, 1);
    }

    public void add(Count count, long amount) {
        adder(count).add(amount);
    }

    public long get(Count count) {
        return adder(count).sum();
    }

    private LongAdder adder(Count count) {
        return Objects.requireNonNull(counts.get(count));
    }
}
