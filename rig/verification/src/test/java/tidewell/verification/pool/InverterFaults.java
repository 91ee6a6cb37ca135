package tidewell.verification.pool;

import java.util.List;
import tidewell.verification.world.Timeline;

/** Draws faults by which batteries give power that they were not told to. */
final class InverterFaults {
    private static final long GAP_MILLIS = 15_000;

    private final Scene scene;
    private final Timeline timeline;
    private boolean over;

    InverterFaults(Scene scene) {
        this.scene = scene;
        timeline = scene.timeline;
    }

    void begin() {
        timeline.after(timeline.random().nextLong(2 * GAP_MILLIS), () -> {
            if (!over) {
                begin();
                timeline.anyOf(List.<Runnable>of(this::loseAnInverter, this::giveOwnPower, this::drawStandby))
                        .run();
            }
        });
    }

    void end() {
        over = true;
        scene.sites.forEach(site -> site.battery.mend());
    }

    private void loseAnInverter() {
        strike("inverters that went on unread").loseItsLink();
    }

    private void giveOwnPower() {
        strike("batteries with power of their own")
                .giveOwnPower(timeline.random().nextInt(-Battery.RATED_WATTS, Battery.RATED_WATTS));
    }

    private Battery strike(String what) {
        Site site = timeline.anyOf(scene.sites);
        long millis = timeline.spread(1_000, 40_000);
        scene.audit.count(what);
        timeline.tell("for %d ms unit %d is among the %s".formatted(millis, site.slot, what));
        timeline.after(millis, site.battery::mend);
        return site.battery;
    }

    private void drawStandby() {
        int watts = (int) timeline.spread(20, 200);
        scene.audit.count("spells of standby draw");
        timeline.tell("idle units draw " + watts + " W");
        scene.sites.forEach(site -> site.battery.drawAtRest(watts));
    }
}
