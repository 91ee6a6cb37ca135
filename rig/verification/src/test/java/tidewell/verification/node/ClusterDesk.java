package tidewell.verification.node;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tidewell.verification.machine.Network;
import tidewell.verification.world.Check;
import tidewell.verification.world.Timeline;

/** Adds, drains, removes, replaces and rests nodes, one job at a time. */
final class ClusterDesk {
    private static final int MOST_NODES = 6;

    private final Town town;
    private final Timeline timeline;
    private final Nodes nodes;
    private final Faults faults;
    private final List<Consumer<Person>> menu = new ArrayList<>();

    ClusterDesk(Town town, Faults faults) {
        this.faults = faults;
        this.town = town;
        timeline = town.timeline;
        nodes = town.nodes;
        List<Consumer<Person>> all = List.of(
                this::add,
                this::drain,
                this::remove,
                this::replace,
                this::replaceALostOne,
                this::restart,
                this::rebalance);
        all.stream().filter(_ -> timeline.chance(0.4)).forEach(menu::add);
        menu.add(timeline.anyOf(all));
    }

    void doAChore(Person person) {
        timeline.anyOf(menu).accept(person);
    }

    private void add(Person person) {
        if (nodes.ids().size() < MOST_NODES) {
            int node = startANewOne();
            if (!job(person, "added nodes", "nodes add " + node + ports(node))) {
                nodes.scrap(node);
            }
        }
    }

    private void replace(Person person) {
        int old = nodes.any();
        int node = startANewOne();
        nodes.scrap(job(person, "replaced nodes", "nodes replace " + old + " " + node + ports(node)) ? old : node);
    }

    private void replaceALostOne(Person person) {
        int old = nodes.any();
        if (faults.loseForGood(old)) {
            person.sleep(timeline.spread(1_000, 60_000));
            int node = startANewOne();
            String command = "nodes replace " + old + " " + node + ports(node);
            timeline.require(job(person, "replaced nodes", command), Check.RECOVERS, "`%s` was refused", command);
            faults.replaced();
        }
    }

    private int startANewOne() {
        int node = nodes.buy();
        timeline.after(timeline.spread(1, 10_000), () -> nodes.start(node));
        return node;
    }

    private void drain(Person person) {
        int node = nodes.any();
        if (job(person, "drained nodes", "nodes drain " + node)) {
            job(person, "resumed nodes", "nodes resume " + node);
        }
    }

    private void remove(Person person) {
        int node = nodes.any();
        if (nodes.ids().size() > Nodes.LEAST && job(person, "removed nodes", "nodes remove " + node)) {
            nodes.scrap(node);
        }
    }

    private void restart(Person person) {
        int node = nodes.any();
        if (job(person, "rested nodes", "nodes rest " + node)) {
            if (nodes.find(node).isPresent()) {
                nodes.crash(node);
                nodes.start(node);
            }
            job(person, "resumed nodes", "nodes resume " + node);
        }
    }

    private void rebalance(Person person) {
        job(person, "rebalancings", "nodes rebalance");
    }

    private boolean job(Person person, String kind, String command) {
        boolean done = person.insist(command).done();
        town.count(done ? kind : "jobs refused");
        return done;
    }

    private static String ports(int node) {
        return " --host 127.0.0.1 --peer-port " + (Network.PEER_PORT + node) + " --http-port "
                + (Network.HTTP_PORT + node) + " --mqtt-port " + (Network.MQTT_PORT + node);
    }
}
