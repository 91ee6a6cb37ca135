package tidewell.scenario;

import tidewell.common.Words;

/** Something that goes wrong during a drill. Times are scenario seconds. */
public sealed interface Event {
    double atSeconds();

    /** Zero for an instant, and infinite for an event that lasts to the end of the targets. */
    double forSeconds();

    /** The word under {@code do}. */
    String action();

    default double endSeconds() {
        return atSeconds() + forSeconds();
    }

    record OnUnits(double atSeconds, double forSeconds, UnitSelector units, UnitFault fault) implements Event {
        @Override
        public String action() {
            return Words.key(fault.getClass().getSimpleName());
        }

        /** Whether it hits the makers' links as a whole, and not only the units' own messages. */
        public boolean isCloudOutage() {
            return units.byMakerAlone()
                    && (fault instanceof UnitFault.Silence
                            || fault instanceof UnitFault.Disconnect
                            || fault instanceof UnitFault.Delay);
        }
    }

    record OnNodes(double atSeconds, double forSeconds, NodeSelector node, NodeFault fault) implements Event {
        @Override
        public String action() {
            return Words.key(fault.getClass().getSimpleName());
        }
    }
}
