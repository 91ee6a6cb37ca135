package tidewell.desk.record.pay;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Currency;
import java.util.stream.IntStream;

/** Whole numbers of a currency's smallest coin. */
public final class Cents {
    private Cents() {}

    public static BigDecimal decimal(long cents, Currency currency) {
        return BigDecimal.valueOf(cents, currency.getDefaultFractionDigits());
    }

    /**
     * Rounds each part down or up, so that they sum to the total. The largest remainders go up, and of equal ones the first.
     *
     * @param exact sums to within half a cent of the total
     */
    static long[] round(double[] exact, long total) {
        long[] cents =
                Arrays.stream(exact).mapToLong(part -> (long) Math.floor(part)).toArray();
        long left = total - Arrays.stream(cents).sum();
        if (left < 0 || left > cents.length) {
            throw new IllegalStateException("the parts do not sum to " + total + " cents");
        }
        IntStream.range(0, cents.length)
                .boxed()
                .sorted(Comparator.comparingDouble(i -> (double) cents[i] - exact[i]))
                .limit(left)
                .toList()
                .forEach(i -> cents[i]++);
        return cents;
    }
}
