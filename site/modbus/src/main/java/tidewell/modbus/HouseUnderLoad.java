package tidewell.modbus;

/**
 * How much of the house may be there only because of the battery. A heater or a car's charger may take up what its site
 * exports, and give way to what it imports, at any time and by any amount. No reading tells that from a kettle.
 *
 * <p>A rest shows nothing, since the inverter's own control then feeds the heater. Nor does a fall, which may be another
 * appliance's. So a rise stays in doubt until the house is back at the least that it has drawn, and a fall likewise.
 */
final class HouseUnderLoad {
    private double houseWatts = Double.NaN;
    private double leastWatts = Double.POSITIVE_INFINITY;
    private double mostWatts = Double.NEGATIVE_INFINITY;

    // Since the house was last seen at rest.
    private boolean discharged;
    private boolean charged;

    private double risenWatts;
    private double fallenWatts;
    private double doubtWatts;

    void loaded(int setpointWatts) {
        discharged |= setpointWatts > 0;
        charged |= setpointWatts < 0;
    }

    void hasDrawn(double watts) {
        leastWatts = Math.min(leastWatts, watts);
        mostWatts = Math.max(mostWatts, watts);
    }

    /** @param newestWatts the house by the newest readings, whether that lasts or not */
    void see(double lastingWatts, double newestWatts, boolean resting) {
        double movedWatts = Double.isNaN(houseWatts) ? 0 : lastingWatts - houseWatts;
        houseWatts = lastingWatts;
        hasDrawn(houseWatts);
        risenWatts = Math.min(risenWatts + riseIn(movedWatts), houseWatts - leastWatts);
        fallenWatts = Math.min(fallenWatts + fallIn(movedWatts), mostWatts - houseWatts);
        double movingWatts = newestWatts - houseWatts;
        doubtWatts = Math.max(risenWatts + riseIn(movingWatts), fallenWatts + fallIn(movingWatts));
        discharged &= !resting;
        charged &= !resting;
    }

    private double riseIn(double movedWatts) {
        return discharged ? Math.max(0, movedWatts) : 0;
    }

    private double fallIn(double movedWatts) {
        return charged ? Math.max(0, -movedWatts) : 0;
    }

    /** The doubt, but for what the newest readings add. */
    double lastingWatts() {
        return Math.max(risenWatts, fallenWatts);
    }

    double doubtWatts() {
        return doubtWatts;
    }
}
