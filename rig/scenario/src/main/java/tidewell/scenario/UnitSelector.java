package tidewell.scenario;

import java.util.List;
import tidewell.common.FleetRow;

/**
 * The units that an event hits. An empty list selects all. Whether a unit is in the share depends only on its name and
 * the salt, so every process picks the same units without seeing the others' part of the fleet.
 */
public record UnitSelector(
        List<String> makers, List<String> pools, List<FleetRow.Link> links, double share, long salt) {
    public boolean matches(FleetRow unit) {
        return covers(unit) && (share >= 1 || Seeds.uniform(salt, unit.unit()) < share);
    }

    /** Whether the unit is among those that the share is drawn from. */
    public boolean covers(FleetRow unit) {
        return (makers.isEmpty() || makers.contains(unit.maker()))
                && coversPool(unit.pool())
                && (links.isEmpty() || links.contains(unit.link()));
    }

    public boolean coversPool(String pool) {
        return pools.isEmpty() || pools.contains(pool);
    }

    public boolean byMakerAlone() {
        return !makers.isEmpty() && pools.isEmpty() && links.isEmpty() && share >= 1;
    }
}
