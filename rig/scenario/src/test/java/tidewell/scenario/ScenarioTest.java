package tidewell.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.common.FleetRow;
import tidewell.common.InputException;

class ScenarioTest {
    private static final String FLEET = "unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh";

    @TempDir
    Path folder;

    @BeforeEach
    void writeTables() throws IOException {
        write("pools.csv", "pool,sold_kw\np1,10\np2,10");
        write("fleet.csv", FLEET + ",sim_gain\nu1,p1,m1,cloud,5,4,9,\nu2,p2,m2,direct,5,5,9,0.9");
        write("targets.csv", "at_s,pool,target_kw\n2,p1,-3\n0,p1,25");
    }

    @Test
    void tablesTakeTheirDefaultsAndTargetsAreInTimeOrder() throws IOException {
        Scenario scenario = load();

        assertThat(scenario.fleet().getFirst())
                .isEqualTo(new SimUnit(
                        new FleetRow("u1", "p1", "m1", FleetRow.Link.CLOUD, 5000, 4000, 9000),
                        50,
                        60,
                        300,
                        100,
                        200,
                        1,
                        0,
                        0.5,
                        30));
        assertThat(scenario.fleet().getLast().gain()).isEqualTo(0.9);
        assertThat(scenario.targets()).containsExactly(new Target(0, "p1", 25), new Target(2, "p1", -3));
    }

    @Test
    void eventsKeepTheirKeysAndLengths() throws IOException {
        Scenario scenario = load(
                "{at_s: 1, do: silence, units: {maker: m1}, for_s: 30}",
                "{at_s: 1, do: delay, units: {maker: [m1, m2], link: cloud}, delay_s: 2, direction: up}",
                "{at_s: 1, do: drain, units: {maker: m1}, to_pct: 2, for_s: 5}",
                "{at_s: 2, do: kill, node: [0, 2], disk: old, age_s: 9, for_s: 3}",
                "{at_s: 2, do: partition, node: {coordinator_of: p2}, one_way: true, clients: cut, for_s: 3}");

        assertThat(scenario.unitEvents())
                .extracting(Event.OnUnits::isCloudOutage)
                .containsExactly(true, false, false);
        assertThat(scenario.unitEvents())
                .extracting(Event::forSeconds)
                .containsExactly(30.0, Double.POSITIVE_INFINITY, 0.0);
        assertThat(scenario.unitEvents().get(1).fault()).isEqualTo(new UnitFault.Delay(2, UnitFault.Direction.UP));
        assertThat(scenario.nodeEvents())
                .containsExactly(
                        new Event.OnNodes(
                                2,
                                3,
                                new NodeSelector.Numbered(List.of(0, 2)),
                                new NodeFault.Kill(NodeFault.Disk.OLD, 9)),
                        new Event.OnNodes(
                                2,
                                3,
                                new NodeSelector.CoordinatorOf("p2"),
                                new NodeFault.Partition(NodeFault.Clients.CUT, true)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {at_s: 1, do: explode}                           | line 11, do: unknown event "explode"
            {at_s: 1, do: trip, to_pct: 3}                   | line 11: unknown key "to_pct"
            {at_s: 1, do: trip, node: 1}                     | unknown key "node"
            {at_s: 1, do: trip, units: {brand: m1}}          | unknown key "brand"
            {at_s: 1, do: trip, units: {maker: m9}}          | "m9" is an unknown maker. The scenario has: m1, m2.
            {at_s: 1, do: trip, units: {share: 15}}          | share: 15 is out of range
            {at_s: 1, do: derate}                            | the key to_pct is missing
            {at_s: -1, do: trip}                             | at_s: -1 is negative
            {at_s: 1, do: pause, node: 3}                    | node: 3 is out of range
            {at_s: 1, do: pause, node: [1, 1]}               | repeats a node
            {at_s: 1, do: pause, node: {coordinator_of: p9}} | "p9" is an unknown pool
            {at_s: 1, do: kill, node: 1, disk: old}          | Add age_s
            """)
    void aWrongEventIsRefused(String event, String message) {
        assertThatThrownBy(() -> load(event)).isInstanceOf(InputException.class).hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0,p1,lots     | line 2, column target_kw: "lots" is not a number
            0,p1,10000    | If it is in watts, divide it by 1000
            0,p9,1        | "p9" is an unknown pool
            0,p1,1~0,p1,2 | line 3, column at_s: p1 already has a target at this time
            ~             | no rows
            """)
    void aWrongTargetIsRefused(String rows, String message) throws IOException {
        write("targets.csv", "at_s,pool,target_kw\n" + rows.replace('~', '\n'));
        assertThatThrownBy(this::load).hasMessageContainingAll("targets.csv", message);
    }

    @Test
    void aMisspeltColumnOrMissingTableIsRefused() throws IOException {
        write("fleet.csv", FLEET + ",sim_lag_ms\nu1,p1,m1,cloud,5,4,9,1");
        assertThatThrownBy(this::load).hasMessageContaining("unknown column \"sim_lag_ms\"");

        Files.delete(folder.resolve("fleet.csv"));
        assertThatThrownBy(this::load).hasMessageContaining("line 8, fleet: there is no file");
    }

    @ParameterizedTest
    @CsvSource({"9, cannot have 9 replicas", "5, do not fit on 3 nodes"})
    void replicasThatNoClusterCouldRunAreRefused(int replicas, String message) throws IOException {
        load();
        String text = Files.readString(folder.resolve("s.yaml"));
        Path file = write("s.yaml", text.replace("replicas: 3", "replicas: " + replicas));
        assertThatThrownBy(() -> Scenario.load(file)).hasMessageContainingAll("line 5, replicas", message);
    }

    private Scenario load(String... events) throws IOException {
        return Scenario.load(write("s.yaml", """
                name: test
                seed: 7
                duration_s: 4
                nodes: 3
                replicas: 3
                pools: pools.csv
                targets: targets.csv
                fleet: fleet.csv

                events:
                """ + (events.length == 0 ? "" : "- " + String.join("\n- ", events))));
    }

    private Path write(String name, String text) throws IOException {
        return Files.writeString(folder.resolve(name), text);
    }
}
