package tidewell.node.pool;

import java.io.IOException;
import java.util.Collection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.node.peer.Part;
import tidewell.node.runtime.Machine;
import tidewell.node.runtime.WritePace;
import tidewell.replication.SharedLogServices;
import tidewell.replication.liveness.FailureDetector;
import tidewell.replication.storage.SharedSyncs;

/** Runs what the pools' logs share. Its timers have a thread of their own, since the loops' can be seconds behind. */
final class Logs implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Logs.class);

    private final Machine.Worker timer;
    private final SharedSyncs syncs;
    private final FailureDetector detector;

    Logs(SharedPoolServices services, Collection<String> stored, WritePace pace) {
        Machine machine = services.machine();
        timer = machine.worker("logs");
        syncs = new SharedSyncs(
                machine.disk(services.logs().resolveSibling("syncs")),
                name -> machine.disk(services.logs().resolve(name)),
                stored,
                services.clock(),
                timer,
                SharedSyncs.USUAL_SHARE_BYTES);
        syncs.paceBy(() -> pace.gait().syncMillis);
        detector =
                FailureDetector.start(services.clock(), timer, services.peers().wire(Part.PULSE, ""));
        detector.tellOfLateness(() -> machine.tickLength()
                .strain()
                .rememberedLateMillis(services.clock().nowMillis()));
        services.peers().on(Part.PULSE, (from, beat) -> detector.receive(from, beat.payload()));
    }

    SharedLogServices logServices() {
        return new SharedLogServices(syncs, detector);
    }

    /** For a log whose folder is about to be set aside. */
    void release(String log) {
        try {
            syncs.release(log);
        } catch (IOException problem) {
            LOG.warn("{} has moved away, and is set aside without its last entries: {}", log, problem.toString());
        }
    }

    @Override
    public void close() {
        detector.close();
        syncs.close();
        timer.close();
    }
}
