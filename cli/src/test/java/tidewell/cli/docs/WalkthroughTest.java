package tidewell.cli.docs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Pastes the manual's commands into a shell, against real clusters. Each must succeed. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class WalkthroughTest {
    private static final Pattern NOT_RUN = Pattern.compile(String.join(
            "|",
            // These need root, a prompt, or the build that this test is part of.
            "^(useradd|tar|ln|install|cp (?!bid)|systemctl|openssl|packaging/release|export PATH)",
            "tidewell (demo|test)",
            // These need more than three nodes, or a service manager.
            "systemctl restart",
            "tidewell nodes (add|drain|remove|replace|restart)"));

    private static final String TABLES = """
            printf 'pool,sold_kw\\nsouth,100\\n' >pools.csv
            printf 'unit,pool,maker,link,discharge_kw,charge_kw,capacity_kwh\\nu2,north,m1,cloud,5,5,10\\n' >fleet.csv
            """;

    /** Makes the pool short, for the pages that follow its notices. */
    private static final String TOO_MUCH = """
            curl --json '{"seq": 4, "target_kw": 3000}' "http://$TIDEWELL_NODE/v1/pools/p01/targets"
            """;

    private static final String SMALL_AND_IN_THE_BACKGROUND = """
             --nodes 1 --replicas 1 --any-ports >local.log 2>&1 &
            until grep -q 'cluster is up' local.log; do kill -0 $! || { cat local.log; return 1; }; sleep 0.2; done
            export TIDEWELL_NODE=$(grep -o -m1 '127.0.0.1:[0-9]*' local.log)
            """;

    /** The sold power that the pages' targets need. */
    private static final String SELL_MORE = "tidewell pools set p01 sold_kw=5000";

    private final Terminal terminal;

    WalkthroughTest(@TempDir Path folder) throws IOException {
        terminal = new Terminal(folder, NOT_RUN);
    }

    @AfterEach
    void endEveryProcess() {
        terminal.close();
    }

    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void theTutorialAndTheDailyWorkRunOnALocalCluster() throws IOException {
        assertThat(terminal.follow("docs/tutorial.md", WalkthroughTest::onLocal))
                .contains("{\"answer\":\"accepted\",\"epoch\":1}", "\"kind\":\"short\"", "\"setpoint_w\"")
                .contains("your checkpoint vouches");
        String today = dayOfTheFirstEpoch();
        UnaryOperator<String> onRecord = command -> command.replace("2027-03-28", today)
                .replace("--epoch 7", "--epoch 1")
                .replace("examples/", "\"$CHECKOUT\"/examples/")
                .replace("u0000005", "u0000002");
        assertThat(terminal.follow("docs/reference/settlement-queries.md", onRecord))
                .contains("your checkpoint vouches");
        assertThat(terminal.follow(
                        "docs/operating/disputes.md",
                        command -> onRecord.apply(command).replace("Europe/Berlin", "UTC")))
                .contains("delivered_up_kwh", "setpoint_w", "commands of \"u0000002\", under pool p01");
        terminal.type(TOO_MUCH);
        assertThat(terminal.follow(
                        "docs/reference/http-api.md",
                        command -> onLocal(command).replace("p01", "p02")))
                .contains("\"accepted\"");

        terminal.type(TABLES);
        assertThat(terminal.follow("docs/operating/fleet.md", WalkthroughTest::onLocal))
                .contains("Dry run, nothing was changed", "enrol u1 in north");
        terminal.follow("docs/reference/pool-settings.md", WalkthroughTest::onLocal);
        terminal.follow("rig/scenario/README.md", WalkthroughTest::onLocal);
    }

    /** Targets come six times as fast as on the page, so the pool's time in band is no condition of pay here. */
    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void aNewPoolsFirstMinutesLeadToTomorrowsBidAndToOwnersPages() throws IOException {
        // In this one, midnight does not come during the test.
        String zone = LocalTime.now(ZoneId.of("Europe/Berlin")).getHour() == 23 ? "Europe/Helsinki" : "Europe/Berlin";
        UnaryOperator<String> quickly = command -> onLocal(command)
                .replaceFirst("^./tidewell local .*", "$0 " + Matcher.quoteReplacement(SMALL_AND_IN_THE_BACKGROUND))
                .replaceFirst(".*--month 2027-03.*", "")
                .replace("Europe/Berlin", zone)
                .replace("sleep 30", "sleep 5")
                .replace("min_delivery_pct: 50", "min_delivery_pct: 0");

        String desk = terminal.follow("docs/operating/a-day-at-the-desk.md", quickly);

        assertThat(desk.lines().filter(line -> line.matches("p01,.*,\\d+\\.0,\\d+\\.0,\\w+,\\w+")))
                .as(desk)
                .hasSize(6)
                .anyMatch(row -> !row.contains(",0.0,"));
        assertThat(desk).contains(",outage,outage", "note: awards of p01 could not be compared");
        assertThat(terminal.follow("docs/operating/closing-a-month.md", quickly))
                .contains("p01: 1010.00 EUR of revenue");
        assertThat(terminal.type("cat payouts/*/run-1/owners/*.html")).contains("u0000005");
    }

    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void theInstallGuideLeadsToAVerifiedRecordOverTls() throws IOException {
        // All of 127/8 is loopback, so a subnet of its own keeps the guide's ports free.
        var random = ThreadLocalRandom.current();
        String subnet = "127.%d.%d.".formatted(random.nextInt(1, 255), random.nextInt(255));
        UnaryOperator<String> onThree = command -> command.replace("10.0.0.", subnet)
                .replace("127.0.0.1:7200", "$TIDEWELL_NODE")
                .replace("/var/lib/tidewell", "../data/$n")
                .replace("/backups/", "backups/")
                .replaceFirst(
                        "^tidewell query epoch .*", "until $0 | grep '\"outcome\":\"applied\"'; do sleep 0.2; done; $0")
                .replaceFirst(
                        "^export TIDEWELL_NODE",
                        "for n in 0 1 2; do cp -r pki/node-\\$n .; tidewell node node-\\$n/node.yaml & done\n$0")
                .replaceFirst(
                        "(tidewell simulate .*)&$",
                        "$1 >fleet.log &\nuntil grep -sqx ready fleet.log; do sleep 0.2; done");

        assertThat(terminal.follow("docs/operating/install.md", onThree))
                .contains(
                        "{\"answer\":\"accepted\",\"epoch\":1}", "\"outcome\":\"applied\"", "your checkpoint vouches");
        assertThat(terminal.follow("docs/operating/backup.md", onThree)).contains("ok pool p01");
        terminal.follow(
                "docs/operating/security.md",
                command -> onThree.apply(command)
                        .replace("init pki", "init second")
                        .replaceAll("\\w+\\.csv", "site/$0"));
        terminal.follow("docs/reference/iec104.md", onThree);
        terminal.follow("docs/operating/monitoring.md", onThree);
        terminal.follow("docs/operating/runbook.md", onThree);
        terminal.follow("docs/operating/membership.md", onThree);
    }

    /** By the record, since midnight may have passed. */
    private String dayOfTheFirstEpoch() throws IOException {
        Matcher proposed = Pattern.compile("\"proposed\":\"([^\"]+)")
                .matcher(terminal.type("tidewell query epoch --pool p01 --epoch 1"));
        assertThat(proposed.find()).isTrue();
        return LocalDate.ofInstant(Instant.parse(proposed.group(1)), ZoneOffset.UTC)
                .toString();
    }

    private static String onLocal(String command) {
        if (command.equals("./tidewell local --units 600")) {
            return command + " " + SMALL_AND_IN_THE_BACKGROUND + SELL_MORE;
        }
        return command.replaceAll("'?http://127.0.0.1:7200([^'\\s]*)'?", "\"http://\\$TIDEWELL_NODE$1\"")
                .replaceFirst("^curl -N .*", "grep -m1 '\"kind\":\"short\"' <($0)");
    }
}
