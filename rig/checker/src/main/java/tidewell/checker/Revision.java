package tidewell.checker;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** A revision of one pool's epoch. Units order commands by it. */
record Revision(long epoch, long number) implements Comparable<Revision> {
    @JsonCreator
    static Revision parse(String key) {
        int dot = key.indexOf('.');
        return new Revision(Long.parseLong(key.substring(0, dot)), Long.parseLong(key.substring(dot + 1)));
    }

    @JsonValue
    String key() {
        return epoch + "." + number;
    }

    /** Names this revision of a pool, or its command to a unit. */
    String of(String poolOrUnit) {
        return poolOrUnit + " epoch " + epoch + " revision " + number;
    }

    @Override
    public int compareTo(Revision other) {
        return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(number, other.number);
    }
}
