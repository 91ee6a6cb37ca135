package tidewell.desk.offer;

import java.util.Optional;

/** What a pool's history says that it will cover. */
public interface Foresight {
    /**
     * Empty if there is too little history, of the pool or of that time of day.
     *
     * @param allowedShare of the pool's ratings, by the grid's limits
     */
    Optional<Power> safe(Block block, Way way, double allowedShare);

    default Optional<Power> safe(Block block, Way way) {
        return safe(block, way, 1);
    }
}
