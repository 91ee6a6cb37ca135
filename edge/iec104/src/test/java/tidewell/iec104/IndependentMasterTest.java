package tidewell.iec104;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TimeZone;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openmuc.j60870.ASdu;
import org.openmuc.j60870.ASduType;
import org.openmuc.j60870.CauseOfTransmission;
import org.openmuc.j60870.ClientConnectionBuilder;
import org.openmuc.j60870.Connection;
import org.openmuc.j60870.ConnectionEventListener;
import org.openmuc.j60870.ie.IeQualifierOfInterrogation;
import org.openmuc.j60870.ie.IeQualifierOfSetPointCommand;
import org.openmuc.j60870.ie.IeQuality;
import org.openmuc.j60870.ie.IeShortFloat;
import org.openmuc.j60870.ie.IeSingleCommand;
import org.openmuc.j60870.ie.IeSinglePointWithQuality;
import org.openmuc.j60870.ie.IeTime56;
import org.openmuc.j60870.ie.InformationElement;
import tidewell.dispatch.host.Offer;
import tidewell.protocol.Clock;
import tidewell.web.identity.Identity;

/** The station against OpenMUC's j60870, over a socket. */
class IndependentMasterTest implements ConnectionEventListener, Clock {
    private static final TimeZone UTC = TimeZone.getTimeZone("UTC");
    private static final long WALL_MILLIS = 1_800_000_012_345L;
    private static final IeQualifierOfSetPointCommand EXECUTE = new IeQualifierOfSetPointCommand(0, false);

    private final FakePlant plant = new FakePlant();
    private final BlockingQueue<ASdu> heard = new LinkedBlockingQueue<>();
    private final EventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    /** The station's time stands still unless a test moves it, so a busy machine trips no timer. */
    private final AtomicLong nowMillis = new AtomicLong();

    private Connection master;

    @BeforeEach
    void connect() throws Exception {
        var station = new Station(plant, PointTable.STANDARD, this, _ -> {});
        var server = new ServerBootstrap()
                .group(threads)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        station.attach(channel, () -> Optional.of(Identity.LOCAL));
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel();
        master = new ClientConnectionBuilder(InetAddress.getLoopbackAddress())
                .setPort(((InetSocketAddress) server.localAddress()).getPort())
                .build();
        master.startDataTransfer(this, 20_000);
    }

    @AfterEach
    void close() {
        master.close();
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private ASdu next(Predicate<ASdu> wanted) throws InterruptedException {
        while (true) {
            var asdu = Objects.requireNonNull(heard.poll(20, TimeUnit.SECONDS), "the station sent nothing more");
            if (wanted.test(asdu)) {
                return asdu;
            }
        }
    }

    private ASdu next(ASduType type) throws InterruptedException {
        return next(asdu -> asdu.getTypeIdentification() == type
                && asdu.getCauseOfTransmission() != CauseOfTransmission.ACTIVATION_TERMINATION);
    }

    private static InformationElement[] point(ASdu asdu, int address) {
        return Arrays.stream(asdu.getInformationObjects())
                .filter(object -> object.getInformationObjectAddress() == address)
                .findAny()
                .orElseThrow()
                .getInformationElements()[0];
    }

    private static float value(ASdu asdu, int address) {
        return ((IeShortFloat) point(asdu, address)[0]).getValue();
    }

    @Test
    void anInterrogationGivesEveryListedPointInThePoolsSignConvention() throws Exception {
        master.interrogation(7, CauseOfTransmission.ACTIVATION, new IeQualifierOfInterrogation(20));
        assertThat(next(ASduType.C_IC_NA_1).getCauseOfTransmission()).isEqualTo(CauseOfTransmission.ACTIVATION_CON);
        var status = next(ASduType.M_SP_NA_1);
        var values = next(ASduType.M_ME_NC_1);
        assertThat(next(asdu -> asdu.getTypeIdentification() == ASduType.C_IC_NA_1)
                        .getCauseOfTransmission())
                .isEqualTo(CauseOfTransmission.ACTIVATION_TERMINATION);
        assertThat(values.getCauseOfTransmission()).isEqualTo(CauseOfTransmission.INTERROGATED_BY_STATION);
        assertThat(List.of(value(values, 101), value(values, 102), value(values, 103), value(values, 111)))
                .containsExactly(-250f, -210f, 40f, 2400f);
        assertThat(((IeQuality) point(values, 104)[1]).isInvalid())
                .as("an echo of no setpoint")
                .isTrue();
        assertThat(((IeSinglePointWithQuality) point(status, 201)[0]).isOn()).isTrue();

        var list = new StringWriter();
        PointsCommand.write(PointTable.STANDARD, List.of(new PointsCommand.Pool("south", 7, true)), list);
        var listed = list.toString()
                .lines()
                .filter(line -> line.contains(",monitor,"))
                .map(line -> Integer.valueOf(line.split(",", -1)[2]));
        assertThat(listed)
                .containsExactlyInAnyOrderElementsOf(Stream.of(status, values)
                        .flatMap(asdu -> Arrays.stream(asdu.getInformationObjects()))
                        .map(object -> object.getInformationObjectAddress())
                        .toList());
    }

    @Test
    void setpointsAreAcceptedFarPastBothWindows() throws Exception {
        for (int i = 1; i <= 40; i++) {
            master.setShortFloatCommand(7, CauseOfTransmission.ACTIVATION, 1, new IeShortFloat(i), EXECUTE);
            assertThat(next(ASduType.C_SE_NC_1).isNegativeConfirm()).isFalse();
        }
        assertThat(plant.accepted)
                .hasSize(40)
                .last()
                .extracting(Offer::seq, Offer::targetWatts, Offer::ageMillis)
                .containsExactly(39L, -40_000L, 0L);
    }

    @Test
    void aTimedSetpointIsTakenWhileItIsFreshAndASelectionMovesNothing() throws Exception {
        for (long ageMillis : List.of(100L, 3_600_000L)) {
            master.setShortFloatCommandWithTimeTag(
                    1,
                    CauseOfTransmission.ACTIVATION,
                    1,
                    new IeShortFloat(9),
                    EXECUTE,
                    new IeTime56(WALL_MILLIS - ageMillis, UTC, false));
            assertThat(next(ASduType.C_SE_TC_1).isNegativeConfirm()).isEqualTo(ageMillis > 4_000);
        }
        master.setShortFloatCommand(
                1, CauseOfTransmission.ACTIVATION, 1, new IeShortFloat(3), new IeQualifierOfSetPointCommand(0, true));
        assertThat(next(ASduType.C_SE_NC_1).isNegativeConfirm()).isFalse();
        assertThat(plant.accepted)
                .singleElement()
                .extracting(Offer::seq, Offer::targetWatts, Offer::ageMillis)
                .containsExactly(0L, 9_000L, 0L);
    }

    @Test
    void aShortfallComesUnaskedWithItsTime() throws Exception {
        next(asdu -> asdu.getTypeIdentification() == ASduType.M_ME_TF_1 && asdu.getCommonAddress() == 7);
        plant.isShort = true;
        nowMillis.addAndGet(300);
        var status = point(next(ASduType.M_SP_TB_1), 202);
        assertThat(((IeSinglePointWithQuality) status[0]).isOn()).isTrue();
        assertThat(((IeTime56) status[1]).getTimestamp(2000, UTC)).isEqualTo(WALL_MILLIS);
        assertThat(value(next(ASduType.M_ME_TF_1), 105)).isEqualTo(90f);
    }

    @Test
    void valuesOfAPoolThatCannotBeReadTurnInvalid() throws Exception {
        next(asdu -> asdu.getTypeIdentification() == ASduType.M_ME_TF_1 && asdu.getCommonAddress() == 7);
        plant.reachable = false;
        nowMillis.addAndGet(Image.STALE_MILLIS + 1);
        assertThat(((IeSinglePointWithQuality) point(next(ASduType.M_SP_TB_1), 201)[0]).isOn())
                .isFalse();
        assertThat(((IeQuality) point(next(ASduType.M_ME_TF_1), 101)[1]).isInvalid())
                .isTrue();
    }

    @Test
    void whatTheStationDoesNotHaveIsNamed() throws Exception {
        master.singleCommand(1, CauseOfTransmission.ACTIVATION, 1, new IeSingleCommand(true, 0, false));
        assertThat(next(ASduType.C_SC_NA_1).getCauseOfTransmission()).isEqualTo(CauseOfTransmission.UNKNOWN_TYPE_ID);
        master.setShortFloatCommand(1, CauseOfTransmission.ACTIVATION, 101, new IeShortFloat(3), EXECUTE);
        assertThat(next(ASduType.C_SE_NC_1).getCauseOfTransmission())
                .isEqualTo(CauseOfTransmission.UNKNOWN_INFORMATION_OBJECT_ADDRESS);
        master.setShortFloatCommand(0xFFFF, CauseOfTransmission.ACTIVATION, 1, new IeShortFloat(3), EXECUTE);
        assertThat(next(ASduType.C_SE_NC_1).getCauseOfTransmission())
                .isEqualTo(CauseOfTransmission.UNKNOWN_COMMON_ADDRESS_OF_ASDU);
        master.synchronizeClocks(1, new IeTime56(0, UTC, false));
        assertThat(((IeTime56) point(next(ASduType.C_CS_NA_1), 0)[0]).getTimestamp(2000, UTC))
                .isEqualTo(WALL_MILLIS);
    }

    @Override
    public void newASdu(ASdu asdu) {
        heard.add(asdu);
    }

    @Override
    public void connectionClosed(IOException cause) {}

    @Override
    public void dataTransferStateChanged(boolean stopped) {}

    @Override
    public long nowMillis() {
        return nowMillis.get();
    }

    @Override
    public long wallMicros() {
        return WALL_MILLIS * 1000;
    }
}
