package tidewell.desk.fleet;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.common.Moments;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;

/** The picocli mixin of the control room's commands. */
final class OrderDesk {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Mixin
    private NodeOptions node;

    @Parameters(paramLabel = "POOL", arity = "0..1")
    private @Nullable String pool;

    interface ToAll {
        boolean give(OrderToAll all) throws IOException;
    }

    /** A time, or a length of time from now. */
    static Instant until(String text, @Nullable String zone) {
        return text.matches("(?=.)([0-9]{1,6}h)?([0-9]{1,6}m)?([0-9]{1,6}s)?")
                ? Instant.now().plus(Duration.parse("PT" + text)).truncatedTo(ChronoUnit.SECONDS)
                : Moments.endOf("--until", text, Optional.ofNullable(zone).map(Moments::zone));
    }

    /** @param order is given the number of the last */
    void give(LongFunction<OrderJson.Wanted> order) {
        try (var client = node.client()) {
            OrderJson.Wanted wanted =
                    order.apply(client.get(route(), OrderJson.class).number());
            Object number = client.post(route(), wanted, Map.class).get("epoch");
            print("has taken order " + number + ": " + wanted.action()
                    + (wanted.kw() == null
                            ? ""
                            : " at %s kW until %s".formatted(Columns.text(wanted.kw()), wanted.until())));
        }
    }

    /** Returns the command's exit status. */
    int giveToAll(ToAll order) throws IOException {
        if (pool != null) {
            throw new InputException("--all goes with no pool's name: give one or the other");
        }
        try (var client = node.client()) {
            var line = spec.commandLine();
            return order.give(new OrderToAll(client, line.getOut(), line.getErr())) ? 0 : 1;
        }
    }

    void show() {
        try (var client = node.client()) {
            print("is " + client.get(route(), OrderJson.class).words());
        }
    }

    private void print(String words) {
        spec.commandLine().getOut().println("pool " + pool + " " + words);
        spec.commandLine().getOut().flush();
    }

    private String route() {
        if (pool == null) {
            throw new InputException("name the pool" + (spec.findOption("--all") == null ? "" : ", or give --all"));
        }
        return route(pool);
    }

    static String route(String pool) {
        return "/v1/pools/" + NodeClient.encode(pool) + "/order";
    }
}
