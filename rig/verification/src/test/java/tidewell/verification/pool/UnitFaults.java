package tidewell.verification.pool;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tidewell.verification.world.Cluster;
import tidewell.verification.world.Timeline;
import tidewell.verification.world.Weather;

/** Draws faults for units and their links. */
final class UnitFaults {
    private static final int REPLAYED_COMMANDS = 6;

    private final List<Cluster<Host>> logs;
    private final Timeline timeline;
    private final List<Site> sites;
    private final List<Consumer<Site>> menu = new ArrayList<>();
    private boolean over;

    UnitFaults(Timeline timeline, List<Cluster<Host>> logs, List<Site> sites) {
        this.logs = logs;
        this.sites = sites;
        this.timeline = timeline;
        List<Consumer<Site>> all = List.of(
                site -> spoil(site, Weather.SILENCE),
                site -> spoil(site, Weather.storm(timeline)),
                this::delay,
                this::disconnect,
                this::reboot,
                this::replay);
        all.stream().filter(_ -> timeline.chance(0.5)).forEach(menu::add);
        menu.add(timeline.anyOf(all));
    }

    void begin(long gapMillis) {
        timeline.after(timeline.random().nextLong(2 * gapMillis), () -> {
            if (!over) {
                begin(gapMillis);
                timeline.anyOf(menu).accept(timeline.anyOf(sites));
            }
        });
    }

    void end() {
        over = true;
        sites.forEach(UnitFaults::restoreLink);
        sites.forEach(Site::boot);
    }

    private void spoil(Site site, Weather weather) {
        int ways = timeline.random().nextInt(3);
        site.up = ways == 0 ? site.up : weather;
        site.down = ways == 1 ? site.down : weather;
        timeline.tell("unit " + site.slot + " has " + weather
                + List.of(" down", " up", " both ways").get(ways));
        timeline.after(timeline.spread(300, 10_000), () -> restoreLink(site));
    }

    private void delay(Site site) {
        long micros = timeline.spread(300_000, 6_000_000);
        spoil(site, new Weather(micros, micros + 50_000, 0, 0, 0));
    }

    private void disconnect(Site site) {
        logs.stream()
                .flatMap(log -> log.running().stream())
                .forEach(replica -> replica.life.execute(() -> replica.tenant.closed(site)));
        spoil(site, Weather.SILENCE);
    }

    private void reboot(Site site) {
        timeline.tell("unit " + site.slot + " trips");
        site.trip();
        timeline.after(timeline.spread(1, 5_000), site::boot);
    }

    private void replay(Site site) {
        timeline.tell("unit " + site.slot + " is handed old commands");
        site.replay(REPLAYED_COMMANDS);
    }

    private static void restoreLink(Site site) {
        site.up = Site.USUAL_LINK;
        site.down = Site.USUAL_LINK;
    }
}
