package tidewell.agent;

import java.util.Collection;
import java.util.Optional;
import tidewell.protocol.unit.DeliveryRecord;

/** All that survives a reboot. A token or record is durable when the call that saves it returns. A call that fails throws an unchecked exception, and is made again. */
public interface Journal {
    /** The highest token saved, or 0. */
    long token();

    void saveToken(long token);

    /** How many more records fit. */
    int room();

    /** Called only while there is room, and with rising (epoch, revision). */
    void append(DeliveryRecord record);

    /**
     * Saves what has been counted since the last record, which is with no stamp if that is only a fall. The next note or
     * record replaces it. It comes about twice a second while the unit works, and must not wait for slow flash,
     * since the hold may end meanwhile. A journal that keeps none leaves a reboot to lose whatever the pool had not heard.
     */
    default void note(DeliveryRecord soFar) {}

    /** The last note, unless a record has followed it. */
    default Optional<DeliveryRecord> noted() {
        return Optional.empty();
    }

    /** The records not yet forgotten, oldest first. The caller only reads them. */
    Collection<DeliveryRecord> records();

    /** Forgets the records up to and including this stamp. It need not be durable, since a repeat is harmless. */
    void forgetThrough(long stamp);

    /**
     * Takes a task that ends a hold which has run out. A call that waits for slow flash runs it every 20 ms or so, on its
     * caller's thread. The task makes no call of the journal.
     */
    default void whileWaiting(Runnable task) {}
}
