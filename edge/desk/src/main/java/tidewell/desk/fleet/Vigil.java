package tidewell.desk.fleet;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tidewell.common.InputException;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;

/**
 * The picocli mixin of the commands that change the cluster and wait for it. It outlasts the node that it asked first.
 */
final class Vigil {
    private static final Duration POLL_GAP = Duration.ofMillis(500);

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Mixin
    private NodeOptions options;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            defaultValue = "1800",
            description =
                    "How long to wait for each step (default: ${DEFAULT-VALUE}). The cluster carries on regardless.")
    private long timeoutSeconds;

    /** Where to ask, best first. Empty until the first node has named the others. */
    private List<String> addresses = List.of();

    Changes post(String path, Object json) {
        return ask(client -> client.change(path, json, Changes.class));
    }

    NodeJson.Listing survey() {
        var listing = ask(client -> client.get("/v1/nodes", NodeJson.Listing.class));
        addresses = listing.nodes().stream()
                .sorted(Comparator.<NodeJson, Boolean>comparing(node -> !node.heard())
                        .thenComparing(node -> !node.state().equals("active")))
                .map(NodeJson::httpAddress)
                .toList();
        return listing;
    }

    /** Prints what is still open whenever that changes, until nothing is. */
    NodeJson.Listing await(Function<NodeJson.Listing, List<String>> open) throws InterruptedException {
        return await(open, false);
    }

    /** The same while a node is down, which may be the only one, or the catalog's only member. */
    NodeJson.Listing awaitThroughOutage(Function<NodeJson.Listing, List<String>> open) throws InterruptedException {
        return await(open, true);
    }

    private NodeJson.Listing await(Function<NodeJson.Listing, List<String>> open, boolean mayBeDown)
            throws InterruptedException {
        long giveUpNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
        List<String> shown = List.of();
        while (true) {
            List<String> remaining;
            try {
                var listing = survey();
                remaining = open.apply(listing);
                if (remaining.isEmpty()) {
                    return listing;
                }
            } catch (InputException unanswered) {
                if (!mayBeDown) {
                    throw unanswered;
                }
                remaining = List.of("waiting for the cluster: " + unanswered.getMessage());
            }
            if (System.nanoTime() - giveUpNanos > 0) {
                throw new InputException("not done after " + timeoutSeconds + " s: " + String.join("; ", remaining)
                        + ". Follow it with `tidewell nodes list`.");
            }
            remaining.stream().filter(Predicate.not(shown::contains)).forEach(this::say);
            shown = remaining;
            Thread.sleep(POLL_GAP);
        }
    }

    void say(String line) {
        spec.commandLine().getOut().println(line);
    }

    private <T> T ask(Function<NodeClient, T> question) {
        for (String address : addresses) {
            try (var client =
                    NodeOptions.client(address, spec.findOption("--tls").getValue())) {
                return question.apply(client);
            } catch (InputException failure) {
                if (!(failure.getCause() instanceof IOException)) {
                    throw failure;
                }
            }
        }
        try (var client = options.client()) {
            return question.apply(client);
        }
    }
}
