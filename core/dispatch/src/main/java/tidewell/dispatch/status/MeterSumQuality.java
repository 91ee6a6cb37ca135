package tidewell.dispatch.status;

/** Of live sums of meters. The status, the series, the metrics, IEC 104 and the dashboard all show this. */
public enum MeterSumQuality {
    GOOD,
    /** Over a tenth of the units are not in them. Others cover for those, so only baseline and metered power are off. */
    LACKS_UNITS,
    /** They may lack more power than a band. */
    LACKS_POWER,
    /** The node that sums them has just started or woken, so its readings may be seconds old. */
    UNKNOWN,
    /** No unit answers. */
    SILENT;

    /** As the series words it. */
    public String word() {
        return switch (this) {
            case GOOD -> "good";
            case LACKS_UNITS, LACKS_POWER -> "partial";
            case UNKNOWN -> "unknown";
            case SILENT -> "silent";
        };
    }
}
