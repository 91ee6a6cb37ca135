package tidewell.checker;

import java.util.Comparator;

/** A number that means something within one pool: a seq, an epoch or a millisecond. */
record InPool(String pool, long number) {
    static final Comparator<InPool> ORDER = Comparator.comparing(InPool::pool).thenComparingLong(InPool::number);
}
