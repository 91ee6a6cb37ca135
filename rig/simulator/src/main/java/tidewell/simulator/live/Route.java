package tidewell.simulator.live;

import java.util.List;
import tidewell.common.Address;
import tidewell.protocol.unit.Welcome;

/** A pool's topics, and the holders of each of its buckets. There are no buckets until a node has named them. */
record Route(String helloTopic, String reportsTopic, List<List<Address>> holders) {
    static Route of(String pool, Welcome layout) {
        return new Route(
                topic(pool, "hello"),
                topic(pool, "reports"),
                layout.getShardsList().stream()
                        .map(bucket -> bucket.getAddressesList().stream()
                                .map(Address::parse)
                                .toList())
                        .toList());
    }

    static String topic(String pool, String kind) {
        return "tidewell/v1/" + pool + "/" + kind;
    }

    List<Address> allHolders() {
        return holders.stream().flatMap(List::stream).distinct().toList();
    }
}
