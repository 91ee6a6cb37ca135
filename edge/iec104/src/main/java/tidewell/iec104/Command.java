package tidewell.iec104;

import java.util.Optional;

/** The commands that the station takes, with the addresses and causes that part 101 allows for each. */
enum Command {
    SETPOINT(false, true),
    INTERROGATION(true, true),
    CLOCK_SYNCHRONISATION(true, false),
    TEST(false, false);

    final boolean mayBeGlobal;
    private final boolean mayBeDeactivated;

    Command(boolean mayBeGlobal, boolean mayBeDeactivated) {
        this.mayBeGlobal = mayBeGlobal;
        this.mayBeDeactivated = mayBeDeactivated;
    }

    static Optional<Command> of(int type) {
        return switch (type) {
            case Asdu.INTERROGATION -> Optional.of(INTERROGATION);
            case Asdu.CLOCK_SYNCHRONISATION -> Optional.of(CLOCK_SYNCHRONISATION);
            case Asdu.TIMED_TEST -> Optional.of(TEST);
            default ->
                Coding.of(type)
                        .filter(coding -> coding.use == Coding.Use.COMMAND)
                        .map(_ -> SETPOINT);
        };
    }

    boolean knows(int cause) {
        return cause == Asdu.ACTIVATION || (cause == Asdu.DEACTIVATION && mayBeDeactivated);
    }
}
