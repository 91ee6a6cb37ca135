package tidewell.iec104;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tidewell.dispatch.host.Answer;
import tidewell.dispatch.host.Offer;
import tidewell.dispatch.status.LastTarget;
import tidewell.protocol.log.PoolSettings;

/** The pools behind the station, wherever they live. No call blocks, and each future has a value within about 3 s. */
public interface Plant {
    /** A pool, which the master sees as a station of its own. Its address can change. */
    record Pool(int commonAddress, PoolSettings settings) {
        public String name() {
            return settings.getName();
        }

        /** Dispatch counts upward regulation as positive. This factor converts, either way. */
        int sign() {
            return settings.getOfftakePositive() ? -1 : 1;
        }
    }

    List<Pool> pools();

    /** Empty if no replica answers. */
    CompletableFuture<Optional<Feed>> read(String pool);

    /** The listener is given a pool that was read and has a new warning since. It may be called on any thread. */
    void whenWarned(Consumer<String> listener);

    /** Empty if it is unknown. It may lack the newest, and an offer that builds on it then meets a conflict. */
    CompletableFuture<Optional<LastTarget>> lastTarget(String pool);

    CompletableFuture<Answer> offer(String pool, Offer offer);

    /** The station itself has refused a setpoint of the pool's operator. That counts toward the pool's alarm. */
    void refused(String pool, String reason);
}
