package tidewell.simulator;

import java.util.SplittableRandom;
import tidewell.scenario.HouseDay;
import tidewell.scenario.Seeds;

/** One house's sun and evening peak. The weather goes by the date, so all houses have the same, and each has its own roof and habits. */
public final class Daylight {
    private static final double HALF_DAY_HOURS = 6.5;
    private static final double NOON_HOUR = 12.5;
    private static final double EVENING_HOUR = 19.5;
    private static final double EVENING_WIDTH_HOURS = 1.5;
    private static final double WEEKEND_EVENING = 1.25;

    /** The weather is drawn for each day, and a passing cloud for each such time. */
    private static final double CLOUD_HOURS = 1.0 / 3;

    private final HouseDay day;

    private final long startMicros;
    private final double roofHours;
    private final double habitHours;

    public Daylight(HouseDay day, String unit, long startMicros) {
        this.day = day;
        this.startMicros = startMicros;

        var own = new SplittableRandom(Seeds.derive(0, unit));
        roofHours = own.nextDouble(-1, 1);
        habitHours = own.nextDouble(-1, 1);
    }

    /** Positive is discharge. */
    public double wattsAt(long micros) {
        double hours = day.startHour() + (double) (micros - startMicros) / Timeline.SECOND / 3_600;
        long date = (long) (hours / 24);
        double hour = hours - 24.0 * (double) date;
        double height =
                StrictMath.cos(Math.PI / 2 * Math.min(1, Math.abs(hour - NOON_HOUR - roofHours) / HALF_DAY_HOURS));
        double fromPeak = (hour - EVENING_HOUR - habitHours) / EVENING_WIDTH_HOURS;
        double evening = StrictMath.exp(-fromPeak * fromPeak / 2)
                * (date % 7 < 5 ? 1 : WEEKEND_EVENING)
                * (0.8 + 0.4 * draw(1, date));
        return 1_000 * (day.eveningKw() * evening - day.sunKw() * height * height * clearShare(date, hours));
    }

    /** From a fifth on a dull day to all on a fine one. Clouds pass most on the days between. */
    private static double clearShare(long date, double hours) {
        double fine = draw(2, date);
        long cloud = (long) (hours / CLOUD_HOURS);
        double passed = hours / CLOUD_HOURS - (double) cloud;
        double gap = (1 - passed) * draw(3, cloud) + passed * draw(3, cloud + 1);
        return 0.2 + 0.8 * (fine + fine * (1 - fine) * (2 * gap - 1));
    }

    private static double draw(int kind, long index) {
        return new SplittableRandom(4 * index + kind).nextDouble();
    }
}
