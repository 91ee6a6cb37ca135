package tidewell.node;

import java.io.IOException;
import java.util.concurrent.CompletionStage;
import java.util.function.IntPredicate;

/**
 * Runs a throwaway cluster in this process, so that the JVM compiles a node's code. It is a service, since its traffic
 * comes from the simulator, which no node may import.
 */
public interface Rehearsal {
    /**
     * Returns when it is over or {@code cutShort} is done, and leaves nothing behind.
     *
     * @param tls whether the cluster has it
     * @param ownPort whether the real cluster uses a port, which the rehearsal must then leave alone
     */
    void play(boolean tls, IntPredicate ownPort, CompletionStage<?> cutShort) throws IOException, InterruptedException;
}
