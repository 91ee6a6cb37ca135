package tidewell.node.peer;

/**
 * The versions of the peer protocol that a node speaks. Two releases can run together, and so be upgraded in turn, if
 * their ranges overlap.
 */
record Versions(int oldest, int newest) {
    /** Of 0.5.0 and before. */
    static final Versions FIRST = new Versions(1, 1);

    static final Versions OWN = new Versions(4, 4);

    /** The low half is the oldest, and the high half how many follow. So {@link #FIRST} is the 1 that 0.5.0 sends. */
    static Versions of(int word) {
        int oldest = word & 0xffff;
        return new Versions(oldest, oldest + (word >>> Short.SIZE));
    }

    int word() {
        return (newest - oldest) << Short.SIZE | oldest;
    }

    boolean contains(int version) {
        return version >= oldest && version <= newest;
    }

    /** The newest version that both speak. If there is none, the nearest of these, which the other then knows to lack. */
    int answerTo(Versions other) {
        return Math.clamp(other.newest, oldest, newest);
    }

    @Override
    public String toString() {
        return oldest == newest ? "version " + oldest : "versions " + oldest + " to " + newest;
    }
}
