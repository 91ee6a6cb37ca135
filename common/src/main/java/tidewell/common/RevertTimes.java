package tidewell.common;

/**
 * The columns that say how long a unit's setpoint can outlive its agent.
 *
 * @param revertMillis the inverter's own timer, or {@link #NEVER}. It is 0 if a setpoint always ends with its hold
 * @param commandDelayMillis the longest that a write takes from the agent to the inverter
 */
public record RevertTimes(int revertMillis, int commandDelayMillis) {
    public static final String REVERT = "revert_ms";
    public static final String COMMAND_DELAY = "command_delay_ms";

    /** As the unit protocol has it. */
    public static final int NEVER = -1;

    public static final String NEVER_WORD = "never";
    public static final int MAX_REVERT_MILLIS = 86_400_000;
    public static final int MAX_COMMAND_DELAY_MILLIS = 900_000;

    public static final RevertTimes NONE = new RevertTimes(0, 0);

    public static RevertTimes in(Table row) {
        return new RevertTimes(revertMillis(row), commandDelayMillis(row));
    }

    /** It is 0 where none is given, like the next. */
    public static int revertMillis(Table row) {
        String text = row.text(REVERT, "0");
        if (text.equalsIgnoreCase(NEVER_WORD)) {
            return NEVER;
        }
        if (text.chars().noneMatch(Character::isDigit)) {
            throw row.error(
                    REVERT,
                    TextFiles.quote(text) + " is no time. Give the inverter's timer in milliseconds, or write "
                            + NEVER_WORD + " if it has none.");
        }
        return FleetRow.millis(row, REVERT, MAX_REVERT_MILLIS);
    }

    public static int commandDelayMillis(Table row) {
        return FleetRow.millis(row, COMMAND_DELAY, MAX_COMMAND_DELAY_MILLIS);
    }

    /** A {@code revert_ms} as people write it: a number, or a word. */
    public static Object shown(int revertMillis) {
        return revertMillis == NEVER ? NEVER_WORD : (Object) Integer.toUnsignedLong(revertMillis);
    }

    /** Writes the cells of both columns, and leaves the row open. */
    public TableWriter writeTo(TableWriter table) {
        return table.text(shown(revertMillis).toString()).whole(commandDelayMillis);
    }
}
