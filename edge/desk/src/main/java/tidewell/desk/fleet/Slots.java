package tidewell.desk.fleet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tidewell.web.LabelOptions;
import tidewell.web.NodeClient;

/** Reads the slots of pools a page at a time, while units may be moving between them. */
final class Slots {
    private Slots() {}

    /** A slot that its unit has left says that another was given out, perhaps in a pool that was read before. */
    static void forEach(NodeClient client, List<String> pools, Map<String, String> labels, Consumer<UnitJson> reader) {
        String filter = LabelOptions.query(labels);
        var nextSlots = new HashMap<String, Integer>();
        for (boolean left = true; left; ) {
            left = false;
            for (String pool : pools) {
                UnitJson.Listing page;
                do {
                    page = client.get(
                            "/v1/pools/" + NodeClient.encode(pool) + "/units?from_slot="
                                    + nextSlots.getOrDefault(pool, 0) + filter,
                            UnitJson.Listing.class);
                    if (page.nextSlot() != null) {
                        nextSlots.put(pool, page.nextSlot());
                    } else if (!page.units().isEmpty()) {
                        nextSlots.put(pool, page.units().getLast().slot() + 1);
                    }
                    left |= page.units().stream().anyMatch(UnitJson::superseded);
                    page.units().forEach(reader);
                } while (page.nextSlot() != null);
            }
        }
    }
}
