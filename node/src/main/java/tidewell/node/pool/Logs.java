package tidewell.node.pool;

import java.io.IOException;
import java.util.Collection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.node.peer.Part;
import tidewell.node.runtime.Machine;
import tidewell.node.runtime.Pace;
import tidewell.replication.Commons;
import tidewell.replication.Pulse;
import tidewell.replication.SharedSyncs;

/** Runs what the pools' logs share. Its timers have a thread of their own, since the loops' can be seconds behind. */
final class Logs implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Logs.class);

    private final Machine.Worker timer;
    private final SharedSyncs syncs;
    private final Pulse pulse;

    Logs(Premises premises, Collection<String> stored, Pace pace) {
        Machine machine = premises.machine();
        timer = machine.worker("logs");
        syncs = new SharedSyncs(
                machine.disk(premises.logs().resolveSibling("syncs")),
                name -> machine.disk(premises.logs().resolve(name)),
                stored,
                premises.clock(),
                timer,
                SharedSyncs.USUAL_SHARE_BYTES);
        syncs.paceBy(() -> pace.gait().syncMillis);
        pulse = Pulse.start(premises.clock(), timer, premises.peers().wire(Part.PULSE, ""));
        premises.peers().on(Part.PULSE, (from, beat) -> pulse.receive(from, beat.payload()));
    }

    Commons commons() {
        return new Commons(syncs, pulse);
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
        pulse.close();
        syncs.close();
        timer.close();
    }
}
