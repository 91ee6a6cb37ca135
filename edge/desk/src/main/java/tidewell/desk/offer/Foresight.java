package tidewell.desk.offer;

import java.time.Instant;
import java.util.Optional;

/** What a pool's history says that it will cover. */
public interface Foresight {
    /** Empty if there is too little history, of the pool or of that time of day. */
    Optional<Power> safe(Block block, Way way);

    /** When the figures that it rests on begin. */
    Optional<Instant> oldest();
}
