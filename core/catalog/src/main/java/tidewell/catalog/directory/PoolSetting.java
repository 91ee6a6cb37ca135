package tidewell.catalog.directory;

import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tidewell.catalog.wire.PoolEdit;
import tidewell.common.Numbers;
import tidewell.common.Table;
import tidewell.common.Words;
import tidewell.protocol.Baselines;
import tidewell.protocol.EnergySchedule;
import tidewell.protocol.log.PoolSettings;

/** The settings of a pool as people write them: a column each, with the values that make sense. */
public enum PoolSetting {
    SOLD_KW(PoolSettings.SOLD_W_FIELD_NUMBER, 0.001, tidewell.common.PoolRow.MAX_SOLD_KW),
    PERIOD_MS(PoolSettings.PERIOD_MS_FIELD_NUMBER, 500, 60_000),
    /** With less, even prompt meters bring each proof of a standing target too late. */
    DEADLINE_MS(PoolSettings.DEADLINE_MS_FIELD_NUMBER, 3_000, 900_000),
    BAND_PCT(PoolSettings.BAND_PCT_FIELD_NUMBER, 0.1, 50),
    BAND_FLOOR_PCT(PoolSettings.BAND_FLOOR_PCT_FIELD_NUMBER, 1, 100),
    OFFTAKE_POSITIVE(PoolSettings.OFFTAKE_POSITIVE_FIELD_NUMBER, 0, 1),
    LIMIT_TO_AWARD(PoolSettings.LIMIT_TO_AWARD_FIELD_NUMBER, 0, 1),
    KEEP_TARGET_MS(PoolSettings.KEEP_TARGET_MS_FIELD_NUMBER, 1_000, 86_400_000),
    RAMP_DOWN_MS(PoolSettings.RAMP_DOWN_MS_FIELD_NUMBER, 0, 3_600_000),
    /** Ramps of neighbouring quarter-hours do not overlap. */
    SCHEDULE_RAMP_MS(PoolSettings.SCHEDULE_RAMP_MS_FIELD_NUMBER, 0, EnergySchedule.LONGEST_RAMP_MILLIS),
    FENCE_MS(PoolSettings.FENCE_MS_FIELD_NUMBER, 500, PoolSetting.MAX_FENCE_MILLIS),
    UNFENCED_KW(PoolSettings.UNFENCED_W_FIELD_NUMBER, 0, tidewell.common.PoolRow.MAX_SOLD_KW),
    PRIORITY(PoolSettings.PRIORITY_FIELD_NUMBER, 0, 100),
    BASELINE_LEAD_S(PoolSettings.BASELINE_LEAD_S_FIELD_NUMBER, 0, Baselines.LONGEST_LEAD_SECONDS);

    /** A failover waits out the fence, and setpoints would run out during a longer one. */
    public static final int MAX_FENCE_MILLIS = 3_000;

    private static final double WATTS_PER_KW = 1000;

    private final int fieldNumber;
    private final double min;
    private final double max;

    PoolSetting(int fieldNumber, double min, double max) {
        this.fieldNumber = fieldNumber;
        this.min = min;
        this.max = max;
    }

    public String column() {
        return Words.of(this);
    }

    /** The least and the greatest value, as {@link #field} holds them. */
    public List<Object> ends() {
        return Stream.of(min, max)
                .map(end -> switch (field().getJavaType()) {
                    case BOOLEAN -> (Object) (end > 0);
                    case INT -> end.intValue();
                    case LONG -> Math.round(end * WATTS_PER_KW);
                    default -> end;
                })
                .toList();
    }

    /** Adds this setting to the edit, if the row gives it. */
    public void read(Table row, PoolEdit.Builder edit) {
        if (!row.has(column())) {
            return;
        }
        Object value = switch (field().getJavaType()) {
            case BOOLEAN -> row.flag(column());
            case INT -> (int) row.whole(column(), (long) min, (long) max);
            case LONG -> Math.round(row.largeNumber(column(), min, max) * WATTS_PER_KW);
            default -> row.number(column(), min, max);
        };
        edit.addGiven(fieldNumber).getSettingsBuilder().setField(field(), value);
    }

    /** A number or a boolean, in the unit of the column. */
    public Object in(PoolSettings settings) {
        return switch (this) {
            case SOLD_KW -> settings.getSoldW() / WATTS_PER_KW;
            case UNFENCED_KW -> settings.getUnfencedW() / WATTS_PER_KW;
            case SCHEDULE_RAMP_MS -> EnergySchedule.rampMillis(settings);
            default -> settings.getField(field());
        };
    }

    public String textIn(PoolSettings settings) {
        return in(settings) instanceof Double number
                ? Numbers.plain(number)
                : in(settings).toString();
    }

    public boolean givenIn(PoolEdit edit) {
        return edit.getGivenList().contains(fieldNumber);
    }

    public void copy(PoolSettings from, PoolSettings.Builder to) {
        to.setField(field(), from.getField(field()));
    }

    /** What is wrong with settings that are each in range, and what to do. */
    public static Optional<String> conflictIn(PoolSettings settings) {
        if (settings.getFenceMs() >= settings.getDeadlineMs()) {
            return Optional.of("fence_ms (%d) must be below deadline_ms (%d), or every failover misses a target."
                    .formatted(settings.getFenceMs(), settings.getDeadlineMs()));
        }
        if (settings.getKeepTargetMs() < 2 * settings.getPeriodMs()) {
            return Optional.of(
                    "keep_target_ms (%d) must be at least twice period_ms (%d), or one late target ramps the pool down."
                            .formatted(settings.getKeepTargetMs(), settings.getPeriodMs()));
        }
        return Optional.empty();
    }

    public FieldDescriptor field() {
        return PoolSettings.getDescriptor().findFieldByNumber(fieldNumber);
    }
}
