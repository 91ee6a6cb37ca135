package tidewell.modbus.profile;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request, to neighbouring registers. */
record Write(List<Write.Part> parts) {
    /** What is known only as the request is made. */
    enum Variable {
        /** The setpoint, which is positive for discharge. */
        POWER_W,
        /** What the site imports once the inverter has that setpoint. */
        GRID_W,
        /** What the owner has the site import. */
        OWN_GRID_W,
        /** What the register held before the first setpoint. */
        AS_FOUND,
        MAX_CHARGE_W,
        MAX_DISCHARGE_W
    }

    /** The register gets the factor, times the variable if there is one. */
    record Part(Register register, double factor, @Nullable Variable variable, boolean isTimer) {
        boolean isSetpoint() {
            return variable == Variable.POWER_W || variable == Variable.GRID_W;
        }
    }
}
