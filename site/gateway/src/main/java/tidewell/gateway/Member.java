package tidewell.gateway;

import org.jspecify.annotations.Nullable;
import tidewell.agent.Agent;
import tidewell.agent.Outcome;
import tidewell.gateway.api.Api;
import tidewell.protocol.Commanding;
import tidewell.protocol.unit.Command;
import tidewell.protocol.unit.Report;

/** One unit in one pool: its agent, and its turns to report. */
final class Member {
    static final int NO_SLOT = -1;

    /** A unit that cannot be read for so long still hands its records in. */
    private static final int UNREAD_MILLIS = 60_000;

    private static final int LAST_REPORTS = 4;

    final String name;
    final Agent agent;

    int slot = NO_SLOT;
    long slotVersion;

    /** Null if the unit has left this pool, and only hands in its records. */
    private final @Nullable CloudBattery battery;

    private final @Nullable FormerBattery former;

    private long turnMillis;
    private long readMillis;

    /** The reports that it still owes the pool that it has left, to say that it has stopped. */
    private int lastReports;

    Member(String name, Agent agent, CloudBattery battery, long turnMillis) {
        this(name, agent, battery, null, turnMillis);
    }

    Member(String name, Agent agent, FormerBattery former, long turnMillis) {
        this(name, agent, null, former, turnMillis);
    }

    private Member(
            String name, Agent agent, @Nullable CloudBattery battery, @Nullable FormerBattery former, long turnMillis) {
        this.name = name;
        this.agent = agent;
        this.battery = battery;
        this.former = former;
        this.turnMillis = turnMillis;
        readMillis = turnMillis;
    }

    /** Its token and its receipt count even if it is refused. */
    void obey(long token, long stamp, Command command, boolean apiTakesLoads, long nowMillis) {
        boolean loads = command.getSetpointW() != 0 || Commanding.isKeepAlive(command);
        boolean able = !loads || (battery != null && battery.takes(command, apiTakesLoads));
        Outcome outcome = agent.handle(
                token,
                stamp,
                able ? command : command.toBuilder().setApplyByMs(0).build(),
                nowMillis);
        if (outcome == Outcome.APPLIED && battery != null && !Commanding.isKeepAlive(command)) {
            battery.commanded();
        }
    }

    void take(Api.Reading reading, long requestMillis, long nowMillis) {
        if (battery != null) {
            battery.take(reading, requestMillis);
            agent.watchMeter(requestMillis, nowMillis);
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
        lastReports = former != null && former.mayBeLoaded() ? LAST_REPORTS : Math.max(0, lastReports - 1);
        if (agent.takeTurn(nowMillis) && slot != NO_SLOT && speaks(nowMillis)) {
            return agent.report(slot, nowMillis);
        }
        agent.noteIfDue(nowMillis);
        return null;
    }

    /**
     * A battery that the API does not show is behind a broken link, so its unit is silent. A pool would take reports with no
     * readings for a faulty meter, and keep the unit out for minutes after the API is back.
     */
    private boolean speaks(long nowMillis) {
        return battery == null
                ? !isDone()
                : battery.isRead() || (nowMillis - readMillis > UNREAD_MILLIS && !agent.drained());
    }

    boolean isDone() {
        return former != null && !former.mayBeLoaded() && lastReports == 0 && agent.drained();
    }
}
