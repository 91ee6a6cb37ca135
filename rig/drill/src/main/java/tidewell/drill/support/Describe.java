package tidewell.drill.support;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidewell.common.Numbers;
import tidewell.common.Words;
import tidewell.scenario.Event;
import tidewell.scenario.NodeFault;
import tidewell.scenario.UnitSelector;

/** Events in a few words, for the progress lines and the history. */
public final class Describe {
    private Describe() {}

    public static String units(Event.OnUnits event) {
        UnitSelector units = event.units();
        String selection = Stream.of(
                        named("maker", units.makers()),
                        named("pool", units.pools()),
                        named("link", units.links().stream().map(Words::of).toList()),
                        units.share() < 1 ? "share " + Numbers.plain(units.share()) : "")
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(", "));
        return selection.isEmpty() ? "all units" : selection;
    }

    private static String named(String what, List<String> names) {
        return names.isEmpty() ? "" : what + " " + String.join(" ", names);
    }

    public static String variant(NodeFault fault) {
        return switch (fault) {
            case NodeFault.Kill kill -> "disk " + Words.of(kill.disk());
            case NodeFault.Pause _, NodeFault.FullDisk _ -> "";
            case NodeFault.Lag lag -> Numbers.plain(lag.delayMillis()) + " ms each way";
            case NodeFault.SlowCpu slow -> Math.round(100 * slow.share()) + "% of its processor time";
            case NodeFault.SlowDisk slow -> slow.syncMs() + " ms for each sync";
            case NodeFault.Partition partition ->
                (partition.oneWay() ? "one way" : "both ways") + ", clients " + Words.of(partition.clients());
        };
    }

    public static String length(Event event) {
        if (event.forSeconds() == 0) {
            return "";
        }
        return Double.isInfinite(event.forSeconds())
                ? " to the end"
                : " for " + Numbers.plain(event.forSeconds()) + " s";
    }
}
