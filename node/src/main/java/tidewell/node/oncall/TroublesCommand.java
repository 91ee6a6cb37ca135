package tidewell.node.oncall;

import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidewell.common.Subcommand;
import tidewell.common.TableWriter;
import tidewell.web.NodeClient;
import tidewell.web.NodeOptions;

/** {@code tidewell troubles}. */
@Command(name = "troubles", description = "Lists all silent and misbehaving units of a pool as CSV, worst first.")
public final class TroublesCommand implements Subcommand, Runnable {
    @Parameters(paramLabel = "POOL")
    private String pool;

    @Mixin
    private NodeOptions node;

    @Spec
    private CommandSpec command;

    @Override
    public void run() {
        var table = new TableWriter(command.commandLine().getOut(), List.of("unit", "trouble"));
        try (NodeClient client = node.client()) {
            for (Integer offset = 0; offset != null; ) {
                String path = "/v1/pools/%s/troubles?offset=%d&limit=%d"
                        .formatted(NodeClient.encode(pool), offset, TroubleRoute.MAX_LIMIT);
                TroubleList page = client.get(path, TroubleList.class);
                page.units()
                        .forEach(unit ->
                                table.text(unit.unit()).text(unit.trouble()).endRow());
                offset = page.nextOffset();
            }
        }
        table.flush();
    }
}
