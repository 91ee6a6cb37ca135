package tidewell.gateway;

import org.jspecify.annotations.Nullable;
import tidewell.agent.Agent;
import tidewell.gateway.api.Api;
import tidewell.protocol.Commanding;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Report;

/** One unit in one pool: its agent, and its turns to report. */
final class Member {
    static final int NO_SLOT = -1;

    /** A unit that cannot be read for so long still hands its records in. */
    private static final int UNREAD_MILLIS = 60_000;

    final String name;
    final Agent agent;

    int slot = NO_SLOT;
    long slotVersion;

    /** Null if the unit has left this pool, and only hands in its records. */
    private final @Nullable CloudBattery battery;

    private long turnMillis;
    private long readMillis;

    Member(String name, Agent agent, @Nullable CloudBattery battery, long turnMillis) {
        this.name = name;
        this.agent = agent;
        this.battery = battery;
        this.turnMillis = turnMillis;
        readMillis = turnMillis;
    }

    /** Its token and its receipt count even if it is refused. */
    void obey(long token, long stamp, Command command, boolean apiTakesLoads, long nowMillis) {
        boolean loads = command.getSetpointW() != 0 || Commanding.isKeepAlive(command);
        boolean able = !loads || (apiTakesLoads && battery != null && battery.takesALoad());
        agent.handle(
                token,
                stamp,
                able ? command : command.toBuilder().setApplyByMs(0).build(),
                nowMillis);
    }

    void take(Api.Reading reading, long requestMillis, long nowMillis) {
        if (battery != null) {
            battery.take(reading, requestMillis);
            agent.watchMeter(nowMillis);
            readMillis = battery.isRead() ? nowMillis : readMillis;
        }
    }

    /** Ends a hold that has run out. Null unless it is to report now. */
    @Nullable
    Report tick(boolean mayReport, long nowMillis) {
        if (nowMillis >= agent.holdEndsMillis()) {
            agent.expire(nowMillis);
        }
        if (nowMillis < turnMillis || !mayReport) {
            return null;
        }
        turnMillis += Agent.REPORT_PERIOD_MILLIS * (1 + (nowMillis - turnMillis) / Agent.REPORT_PERIOD_MILLIS);
        return agent.takeTurn(nowMillis) && slot != NO_SLOT && speaks(nowMillis) ? agent.report(slot, nowMillis) : null;
    }

    /**
     * A battery that the API does not show is behind a broken link, so its unit is silent. A pool would take reports with no
     * readings for a faulty meter, and keep the unit out for minutes after the API is back.
     */
    private boolean speaks(long nowMillis) {
        if (battery != null && battery.isRead()) {
            return true;
        }
        return (battery == null || nowMillis - readMillis > UNREAD_MILLIS) && !agent.drained();
    }

    boolean isDone() {
        return battery == null && agent.drained();
    }
}
