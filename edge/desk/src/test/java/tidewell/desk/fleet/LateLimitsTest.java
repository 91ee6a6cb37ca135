package tidewell.desk.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** It is 09:05:00, and the pools have taken targets. The inverter in F8 keeps a setpoint for two minutes. */
@Tag("slow")
class LateLimitsTest extends DeskFixture {
    @BeforeEach
    void enrol() throws IOException {
        run("units", "apply", file("""
                unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh,area,revert_ms
                u1,north,acme,cloud,10,10,20,F7,
                u2,north,acme,cloud,10,10,20,F8,120000
                """));
        cluster.epoch = 1;
        while (cluster.node(3).catalog().directory().pools().stream()
                .anyMatch(pool -> pool.settings().getRecordedLogsCount() == 0)) {
            LockSupport.parkNanos(1_000_000);
        }
    }

    private String apply(String row) throws IOException {
        return run("limits", "apply", file("area;from;max_up_kw\n" + row + "\n"));
    }

    @ParameterizedTest
    @CsvSource({"F7;;0, 09:06:00", "F7;2027-01-05T09:05:59Z;4, 09:06:00", "F8;2027-01-05T09:07:00Z;0, 09:08:00"})
    void aLateLimitIsLoadedAndConfirmedOnlyFromWhenItCanHold(String row, String time) throws IOException {
        assertThat(apply(row)).contains("holds only from 2027-01-05T" + time + "Z", "1 changed");
        assertThat(exitCode).isOne();
        assertThat(run("limits", "list")).contains(row.substring(0, 2));
    }

    @Test
    void aTimeThatOnlyAnAgentStatesCountsToo() throws IOException {
        cluster.statedOutlastMillis = 90_000;
        // The replicas' word reaches the catalog's leader with the poll that confirms this.
        run("units", "change", "u2", "capacity_kwh=21");

        assertThat(apply("F7;2027-01-05T09:07:00Z;0")).contains("holds only from 2027-01-05T09:07:30Z");
        assertThat(exitCode).isOne();
    }

    @Test
    void noLimitIsConfirmedWhoseLogHadNotSaidWhatItsAgentsState() throws IOException {
        cluster.stalled.add("north");
        cluster.statedOutlastMillis = 90_000;
        run("units", "change", "u2", "owner=ada");
        Runnable comeBack = () -> {
            while (cluster.node(3).catalog().directory().pools().stream()
                    .allMatch(pool -> pool.settings().getLimitsCount() == 0)) {
                LockSupport.parkNanos(1_000_000);
            }
            cluster.stalled.clear();
        };
        // The common pool has one thread on two cores, which the command needs.
        var back = CompletableFuture.runAsync(comeBack, Thread.ofPlatform()::start);

        // The first attempt is not confirmed. The command tries again by itself if it has patience left.
        assertThat(apply("F7;2027-01-05T09:07:00Z;0"))
                .doesNotContain("1 changed")
                .containsAnyOf("the change is stored", "holds only from 2027-01-05T09:07:30Z");
        assertThat(exitCode).isNotZero();
        back.join();
        assertThat(apply("F7;2027-01-05T09:07:00Z;0")).contains("holds only from 2027-01-05T09:07:30Z", "1 unchanged");
    }

    @Test
    void aRepeatNamesTheSameTimeUntilThatHasCome() throws IOException {
        apply("F7;;0");

        now = now.plusSeconds(59);
        assertThat(apply("F7;;0")).contains("holds only from 2027-01-05T09:06:00Z", "1 unchanged");
        assertThat(exitCode).isOne();
        now = now.plusSeconds(1);
        assertThat(apply("F7;;0")).isEqualTo("1 unchanged\n");
        assertThat(exitCode).isZero();
    }

    @Test
    void aLimitInGoodTimeIsConfirmedAndSoIsItsRise() throws IOException {
        assertThat(apply("F7;2027-01-05T09:06:00Z;2")).doesNotContain("holds only");
        assertThat(exitCode).isZero();

        now = now.plusSeconds(600);
        assertThat(apply("F7;;5")).doesNotContain("holds only");
        assertThat(exitCode).isZero();
    }
}
