package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** New columns come last, so a script that reads the listings of 0.8.0 by position goes on working. */
@Tag("slow")
class PlacesOfColumnsTest extends DeskFixture {
    @Test
    void inTheListOfPools() {
        assertThat(run("pools", "list", "--csv"))
                .startsWith(
                        "pool,sold_kw,period_ms,deadline_ms,band_pct,band_floor_pct,offtake_positive,limit_to_award,"
                                + "keep_target_ms,ramp_down_ms,schedule_ramp_ms,fence_ms,unfenced_kw,priority,baseline_lead_s,"
                                + "replicas,common_address,shards");
    }

    @Test
    void inTheListOfUnits() throws IOException {
        run("units", "apply", file("""
                unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,area,connection_id,group
                a,north,m,cloud,10,6,20,F7,c1,g1
                """));

        assertThat(run("units", "list"))
                .startsWith(
                        "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,owner,standing,slot,moving_to,superseded,"
                                + "meter_lag_ms,command_gap_ms,former_owner,owner_from,meter_error_pct,"
                                + "revert_ms,command_delay_ms,reading_every_ms,writes_per_day,area,connection_id,group");
    }
}
