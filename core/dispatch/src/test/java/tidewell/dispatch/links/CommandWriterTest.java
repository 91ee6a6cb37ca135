package tidewell.dispatch.links;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tidewell.protocol.Stamp;
import tidewell.protocol.log.Setpoints;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Downlink;

class CommandWriterTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final CommandWriter writer = new CommandWriter();

    @Test
    void theParserReadsWhatWasMeant() throws InvalidProtocolBufferException {
        for (int round = 0; round < 300; round++) {
            var commands =
                    Commands.newBuilder().setToken(number()).setEpoch(number()).setShard((int) number());
            writer.begin(commands.build().toByteString());
            for (int left = random.nextInt(1 << random.nextInt(11)); left > 0; left--) {
                commands.addCommands(write());
            }

            assertThat(Downlink.parseFrom(writer.finish()))
                    .isEqualTo(Downlink.newBuilder().setCommands(commands).build());
        }
    }

    private Command.Builder write() {
        long stored = number();
        var command = Command.newBuilder()
                .setSlot((int) number())
                .setBootId(number())
                .setApplyByMs(number())
                .setStoredEpoch(Stamp.epoch(stored))
                .setStoredRevision(Stamp.revision(stored))
                .setLeaseMs((int) number());
        var logged = Setpoints.newBuilder();
        if (random.nextBoolean()) {
            logged.addPaceMs(command.setPaceMs((int) number()).getPaceMs());
        }
        if (random.nextBoolean()) {
            long kept = number();
            command.setKeepsEpoch(Stamp.epoch(kept)).setKeepsRevision(Stamp.revision(kept));
            logged.addKeptStamps(kept).addHoldMs(command.getLeaseMs());
        } else {
            command.setSetpointW((int) number()).setHoldMs((int) number());
            logged.addWatts(command.getSetpointW())
                    .addHoldMs(command.getHoldMs())
                    .addLeaseMs(command.getLeaseMs());
        }
        writer.add(logged.build(), 0, command.getSlot(), command.getBootId(), command.getApplyByMs(), stored);
        return command;
    }

    /** Of any length, and now and then zero. */
    private long number() {
        return random.nextLong() >>> random.nextInt(Long.SIZE);
    }
}
