package tidewell.verification.pool;

import java.util.List;
import tidewell.verification.world.Run;
import tidewell.verification.world.Weather;

/** Cases that the seeds do not draw, because they lie outside the fence's assumptions. */
public final class FenceStories {
    private FenceStories() {}

    /**
     * A unit misses the old coordinator's last commands, and its clock goes back so that they are not late. It hears
     * of the successor without applying anything, and is then handed all that it missed.
     */
    public static Run stuckClock() {
        var world = new PoolWorld(0);
        world.start();
        world.timeline.run(6_000);
        Site site = world.sites.getFirst();
        long deafMicros = world.timeline.nowMicros();
        site.down = Weather.SILENCE;
        world.timeline.run(1_500);
        int old = world.cluster.leader().orElseThrow().node;
        world.cluster.kill(old);
        world.timeline.run(6_000);
        site.stickClockAt(deafMicros);
        site.hearLastTooLate();
        site.replayAll();
        site.trip();
        site.boot();
        site.down = Site.USUAL_LINK;
        world.cluster.start(old);
        return world.finish();
    }

    /** A unit misses its keep-alives, and gets them after its lease has ended, with deadlines that still hold. */
    public static Run keepAliveAfterItsLease() {
        var world = new PoolWorld(0);
        world.operator.keepAsking(PoolWorld.POOL.getSoldW());
        world.start();
        world.timeline.run(20_000);
        List<Site> deaf = world.sites.subList(1, 3);
        deaf.forEach(site -> site.down = Weather.SILENCE);
        world.timeline.run(6_000);
        deaf.forEach(Site::replayKeepAlivesInTime);
        deaf.forEach(site -> site.down = Site.USUAL_LINK);
        return world.finish();
    }
}
