package tidewell.settlement.series;

/** The figures of a second, in watts or watt-hours. Sealed pages have them in this order, so a new one goes last. */
enum Column {
    TARGET("target_kw"),
    SCHEDULE("schedule_kw"),
    BASELINE("baseline_kw"),
    DELIVERED("delivered_kw"),
    AVAILABLE_UP("available_up_kw"),
    AVAILABLE_DOWN("available_down_kw"),
    SETTLED("settled_kw"),
    SETTLED_LOW("settled_kw_low"),
    SETTLED_HIGH("settled_kw_high"),
    DECLARED_BASELINE("declared_baseline_kw"),
    ENERGY_UP("energy_up_kwh"),
    ENERGY_DOWN("energy_down_kwh"),
    FIRM_UP("firm_up_kw"),
    FIRM_DOWN("firm_down_kw"),
    IN_TIME_UP("in_time_up_kw"),
    IN_TIME_DOWN("in_time_down_kw"),
    LASTING_UP("lasting_up_kw"),
    LASTING_DOWN("lasting_down_kw");

    final String heading;

    Column(String heading) {
        this.heading = heading;
    }
}
