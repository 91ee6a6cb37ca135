package tidewell.verification.node;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import tidewell.agent.DirectUnit;
import tidewell.agent.StandbyLinks;
import tidewell.protocol.unit.Commands;
import tidewell.protocol.unit.Downlink;
import tidewell.protocol.unit.Hello;
import tidewell.protocol.unit.Reports;
import tidewell.web.identity.Identity;
import tidewell.web.identity.Role;

/** The production agent for one pool, from one boot to the next. It has links of its own, or goes by its maker's cloud. */
final class Service implements Links.Client {
    final Home home;
    private final DirectUnit unit;
    private final boolean serves;
    private final boolean savesData;
    private final LongSupplier clockMillis;
    private final CommandChecker commands;
    private final Links links;
    private final Optional<Cloud> cloud;
    private final StandbyLinks<Integer> standby = new StandbyLinks<>();

    Service(Home home, Books books, Diary diary, boolean serves, LongSupplier clockMillis) {
        this.home = home;
        this.serves = serves;
        this.clockMillis = clockMillis;
        savesData = home.isDirect() && home.number % 4 == 1;
        commands = new CommandChecker(home, books);
        links = new Links(home.town, books, home.line, this);
        cloud = home.isDirect() ? Optional.empty() : Optional.of(home.town.cloud(home.maker(), books));
        cloud.ifPresent(its -> its.join(this));
        unit = serves
                ? new DirectUnit(home.name, home.battery, diary, clockMillis)
                : DirectUnit.handingIn(home.name, diary, clockMillis);
    }

    void tick() {
        unit.tick();
    }

    void stop() {
        unit.stop();
    }

    void hangUp() {
        links.hangUp();
    }

    void end() {
        hangUp();
        cloud.ifPresent(its -> its.leave(this));
    }

    List<Integer> holders() {
        return unit.holders().stream().map(Links::nodeAt).toList();
    }

    void report() {
        if (!serves && unit.drained()) {
            end();
        } else if (cloud.isPresent()) {
            unit.report().ifPresent(reports -> cloud.get().relay(this, reports));
        } else {
            List<Integer> holders = holders();
            links.keep(holders, holders.isEmpty());
            unit.report().ifPresent(reports -> post(reports, holders));
        }
    }

    private void post(Reports reports, List<Integer> holders) {
        var posting = savesData
                ? standby.post(reports, holders, clockMillis.getAsLong())
                : new StandbyLinks.Posting<>(reports, holders);
        posting.links().forEach(node -> links.publish(node, posting.reports()));
    }

    @Override
    public Identity identity() {
        return new Identity(Role.UNIT, home.name, Set.of());
    }

    @Override
    public Hello hello() {
        return unit.hello();
    }

    @Override
    public void sent(Commands sent) {
        commands.sent(sent);
    }

    @Override
    public void receive(int node, Downlink message) {
        commands.watch(message.getCommands(), () -> unit.receive(message));
        if (savesData) {
            standby.heard(node, message, clockMillis.getAsLong()).ifPresent(reports -> links.publish(node, reports));
        }
    }

    @Override
    public void closed(int node) {
        standby.closed(node);
    }
}
