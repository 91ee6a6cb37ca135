package tidewell.dispatch.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidewell.dispatch.Bench;
import tidewell.dispatch.TestLink;
import tidewell.dispatch.state.PoolState;
import tidewell.protocol.Shards;
import tidewell.protocol.log.Allocation;
import tidewell.protocol.log.Enrolment;
import tidewell.protocol.log.Unit;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Reports;
import tidewell.testkit.NoLedger;

class LinkedClientsTest {
    private static final int UNITS = 9_000;
    private static final int SINGLE_SLOT = 5_000;

    private final Bench bench = new Bench();
    private final PoolState state = new PoolState();
    private final LinkedClients clients = new LinkedClients(state, new NoLedger());

    @Test
    void aLargeRevisionReachesEachUnitOnceInMessagesOfBoundedSize() {
        List<Unit> units = IntStream.range(0, UNITS)
                .mapToObj(slot ->
                        Unit.newBuilder().setSlot(slot).setName("u" + slot).build())
                .toList();
        state.apply(Enrolment.newBuilder().addAllUnits(units).build());
        clients.enrolled(units);
        List<Integer> cloudSlots = IntStream.range(0, UNITS)
                .filter(slot -> slot != SINGLE_SLOT)
                .boxed()
                .toList();
        TestLink cloud = linkOf(cloudSlots);
        TestLink single = linkOf(List.of(SINGLE_SLOT));
        var revision = Allocation.newBuilder().setEpoch(1);
        IntStream.range(0, UNITS)
                .forEach(slot -> revision.getSetpointsBuilder()
                        .addSlots(slot)
                        .addWatts(slot)
                        .addHoldMs(3_000));

        clients.command(1, revision.build(), 1, 1_500, 1_000);

        assertThat(cloud.commands()).extracting(Commands::getCommandsCount).containsExactly(4_096, 4_096, 807);
        assertThat(cloud.commands())
                .flatExtracting(Commands::getCommandsList)
                .allMatch(command -> command.getSetpointW() == command.getSlot())
                .extracting(Command::getSlot)
                .isEqualTo(cloudSlots);
        assertThat(single.commands())
                .flatExtracting(Commands::getCommandsList)
                .extracting(Command::getSlot)
                .containsExactly(SINGLE_SLOT);
    }

    private TestLink linkOf(List<Integer> slots) {
        var link = new TestLink(bench, 0, TestLink.ANY_MAKER);
        var reports = Reports.newBuilder();
        slots.forEach(slot -> reports.addReportsBuilder().setSlot(slot).setBootId(7));
        var batch = new ScannedReports();
        batch.scan(reports.build().toByteString(), Shards.slotsOf(state.settings()));
        clients.take(link, batch, true, _ -> {}, 0);
        return link;
    }
}
