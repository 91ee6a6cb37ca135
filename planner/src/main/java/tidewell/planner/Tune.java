package tidewell.planner;

final class Tune {
    private Tune() {}

    static double of(String name, double fallback) {
        return Double.parseDouble(System.getProperty(name, Double.toString(fallback)));
    }
}
