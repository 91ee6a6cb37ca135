package tidewell.dispatch;

import java.util.function.Supplier;
import java.util.stream.Stream;
import tidewell.dispatch.host.ReplicaEnvironment;
import tidewell.dispatch.wire.PeerMessage;
import tidewell.protocol.Layout;
import tidewell.protocol.ReplicatedLog;
import tidewell.protocol.log.Notice;

/** Sends a warning that the log still lacks to the replicas that can log it. */
final class WarningSender {
    private final ReplicaEnvironment environment;
    private final Supplier<Layout> layout;

    WarningSender(ReplicaEnvironment environment, Supplier<Layout> layout) {
        this.environment = environment;
        this.layout = layout;
    }

    /** One that has left the log hears no coordinator, so any replica that stays may have to log its warnings. */
    void sendToAll(ReplicatedLog log, Notice notice) {
        Stream.concat(log.members().stream(), layout.get().replicas().stream().map(Layout.Holder::node))
                .distinct()
                .filter(node -> node != environment.node())
                .forEach(node -> send(node, notice));
    }

    void send(int node, Notice notice) {
        environment.send(node, PeerMessage.newBuilder().setNotice(notice));
    }
}
