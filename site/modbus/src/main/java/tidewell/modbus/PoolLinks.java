package tidewell.modbus;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import tidewell.agent.DirectUnit;
import tidewell.link.Links;
import tidewell.link.NodeLinks;
import tidewell.protocol.Background;
import tidewell.protocol.unit.Admission;
import tidewell.protocol.unit.Downlink;

/** Joins a unit to one pool, and keeps it linked to its holders. It belongs to the site's thread. */
final class PoolLinks implements Links.Listener {
    private static final int HELLO_MILLIS = 1_000;
    private static final int LOST_AFTER_MILLIS = 5_000;

    private final DirectUnit unit;
    private final List<String> firstNodes;
    private final Consumer<String> complaints;
    private final Runnable beforeMessage;
    private final String pool;
    private final NodeLinks links;

    /** The nodes that the last Welcome named, of which any can give the unit its slot. */
    private List<String> named = List.of();

    private long helloDueMillis = Long.MIN_VALUE;
    private long lostMillis = Long.MIN_VALUE;

    PoolLinks(
            DirectUnit unit,
            Caller caller,
            List<String> firstNodes,
            Executor thread,
            Runnable beforeMessage,
            Consumer<String> complaints) {
        this.unit = unit;
        this.firstNodes = firstNodes;
        this.complaints = problem -> complaints.accept("pool " + caller.pool() + ": " + problem);
        this.beforeMessage = beforeMessage;
        pool = caller.pool();
        links = new NodeLinks(caller.clientId(), caller.tls(), thread, this, this.complaints);
    }

    @Override
    public void connected(String address) {
        links.hello(List.of(address), pool, unit.hello());
    }

    @Override
    public void received(String ofPool, Downlink message) {
        Background.task("a command", () -> {
                    beforeMessage.run();
                    receive(message);
                })
                .run();
    }

    void report() {
        unit.report().ifPresent(reports -> links.report(unit.holders(), pool, reports));
    }

    void reportLoss() {
        unit.reportLoss().ifPresent(reports -> links.report(unit.holders(), pool, reports));
    }

    /** Call it again and again. */
    void keep(long nowMillis) {
        List<String> holders = unit.holders();
        if (holders.stream().anyMatch(links::isUp)) {
            lostMillis = nowMillis + LOST_AFTER_MILLIS;
        }
        Set<String> wanted = new LinkedHashSet<>(holders.isEmpty() ? named : holders);
        if (holders.isEmpty() || nowMillis >= lostMillis) {
            wanted.addAll(firstNodes);
            if (nowMillis >= helloDueMillis) {
                helloDueMillis = nowMillis + HELLO_MILLIS;
                links.hello(wanted, pool, unit.hello());
            }
        }
        links.keep(wanted, nowMillis);
    }

    /** Says whether every link is down. One that is still being dialled needs another call. */
    boolean hangUp(long nowMillis) {
        links.keep(List.of(), nowMillis);
        return links.isEmpty();
    }

    private void receive(Downlink message) {
        if (message.hasWelcome()) {
            named = message.getWelcome().getShardsList().stream()
                    .flatMap(bucket -> bucket.getAddressesList().stream())
                    .distinct()
                    .toList();
            if (named.isEmpty()) {
                complaints.accept("a node does not know the pool");
            }
            message.getWelcome().getUnitsList().stream()
                    .filter(Admission::hasRefusal)
                    .forEach(admission -> complaints.accept("refused: " + admission.getRefusal()));
        }
        unit.receive(message);
    }
}
