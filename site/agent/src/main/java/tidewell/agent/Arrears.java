package tidewell.agent;

/**
 * Energy of past seconds that no record has yet. All at once it could give a short record an impossible power, and that is
 * not paid. So it is added to later energy of its direction, a little at a time.
 */
final class Arrears {
    private static final double SHARE = 0.2;

    private double joules;
    private boolean doubted;

    double joules() {
        return joules;
    }

    void add(double moreJoules) {
        joules += moreJoules;
        doubted = false;
    }

    /** Gives what comes into doubt: what is added, which is of another time, and all that is left when the load ends, since there may be no other. */
    double payWith(double newJoules) {
        if (newJoules * joules > 0) {
            double addedJoules = Math.min(Math.abs(joules), SHARE * Math.abs(newJoules));
            joules -= Math.copySign(addedJoules, joules);
            return addedJoules;
        }
        double doubtJoules = doubted ? 0 : Math.abs(joules);
        doubted = true;
        return doubtJoules;
    }
}
