package tidewell.cli.docs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the page on automatic backups with the real restic, and loses the cluster and the backup's machine half-way. */
@Tag("slow")
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OffSiteCopyTest {
    private static final String PAGE = "docs/operating/automatic-backups.md";

    /** These need root. */
    private static final Pattern NOT_RUN = Pattern.compile("^(apt-get|install|cp|chown) ");

    /** All of 127/8 is loopback, so a subnet of its own keeps the page's ports free. */
    private final String subnet = "127.%d.%d."
            .formatted(
                    ThreadLocalRandom.current().nextInt(1, 255),
                    ThreadLocalRandom.current().nextInt(255));

    /** Only the second of the page's nodes exists, so the first must be passed over. */
    private static final String CLUSTER = """
            tidewell pki init pki --hosts 10.0.0.11 && tidewell pki issue pki operator tso --pools north
            cat >node.yaml <<END
            {node: 0, data: data, tls: pki/node-0, nodes: [{id: 0, host: 10.0.0.11, peer_port: 7100, http_port: 7200, mqtt_port: 7300}]}
            END
            as() { curl --cacert pki/$1/ca.pem --cert pki/$1/cert.pem --key pki/$1/key.pem "https://10.0.0.11:7200$2" "${@:3}"; }
            start() { tidewell node node.yaml >>node.log 2>&1 & node=$!; as metrics /v1/ready --retry-connrefused --retry 60; }
            lose() { kill -9 $(cat /proc/$node/task/*/children); wait $node; true; }
            start
            export TIDEWELL_NODE=10.0.0.11:7200 RESTIC_CACHE_DIR=$PWD/cache
            tidewell pools create north sold_kw=100 --tls pki/desk
            as operator-tso /v1/pools/north/targets -H 'Content-Type: application/json' -d '{"seq": 1, "target_kw": 42.5}'
            tidewell checkpoint --pool north --out kept.txt --tls pki/finance
            """;

    @Test
    void aLostClusterComesBackFromTheCopyThatTheTimerMade(@TempDir Path folder) throws IOException {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/restic")), "restic is not installed");
        String run = Files.readAllLines(Page.ROOT.resolve("packaging/tidewell-backup.service")).stream()
                .filter(line -> line.startsWith("ExecStart="))
                .findFirst()
                .orElseThrow()
                .replace("ExecStart=/opt/tidewell", "\"$CHECKOUT\"")
                .replace("/var/lib/", "$PWD/");
        try (var terminal = new Terminal(folder, NOT_RUN)) {
            UnaryOperator<String> here = command -> command.replace("10.0.0.", subnet)
                    .replace("/etc/tidewell-backup", folder + "/pki/backup")
                    .replace("/etc/default/", folder + "/settings-of-")
                    .replace("s3:s3.example.com/tidewell", folder + "/far-away");
            terminal.type(here.apply(CLUSTER));
            String settings = Page.read(PAGE).text().replaceFirst("(?s).*```ini\n(.*?)```.*", "$1");
            Files.writeString(folder.resolve("settings-of-tidewell-backup"), here.apply(settings));
            assertThat(terminal.type("as metrics /metrics")).contains("age_seconds{copy=\"local\"} +Inf");

            String said = terminal.follow(
                    PAGE,
                    command -> here.apply(command.replaceFirst(
                                    "^systemctl enable.*",
                                    Matcher.quoteReplacement(
                                            run + " && " + run + " && lose && start && as metrics /metrics"
                                                    + " && lose && rm -r data* tidewell-backup cache && start"))
                            .replace("--node 10.0.0.10", "--node 10.0.0.11")));

            assertThat(said)
                    .containsPattern("age_seconds\\{copy=\"local\"} \\d{1,3}\\.")
                    .containsPattern("age_seconds\\{copy=\"offsite\"} \\d{1,3}\\.")
                    .contains("ok pool north");
            assertThat(terminal.type("tidewell query epoch --pool north --epoch 1 --tls pki/finance"))
                    .contains("\"target_kw\":42.5");
            assertThat(terminal.type("tidewell verify recovered --checkpoint kept.txt"))
                    .contains("your checkpoint vouches");
            terminal.type("lose");
            assertThatThrownBy(() -> terminal.type(run)).hasMessageContaining("no node answers");
        }
    }

    @Test
    void neitherDamageNorAKilledRunCostsTheSoundCopy(@TempDir Path folder) throws IOException {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/restic")), "restic is not installed");
        String run = "\"$CHECKOUT\"/packaging/backup $PWD/backup";
        String damage = "printf damage | dd of=backup/north/0000000001.segment bs=1 seek=600 conv=notrunc";
        String check = "rm -rf back && restic restore latest --tag tidewell --target back && tidewell verify back";
        try (var terminal = new Terminal(folder, NOT_RUN)) {
            terminal.type(CLUSTER.replace("10.0.0.", subnet));
            terminal.type("export TIDEWELL_NODES=$TIDEWELL_NODE TIDEWELL_TLS=$PWD/pki/backup"
                    + " RESTIC_REPOSITORY=$PWD/far-away RESTIC_PASSWORD=trial && restic init && " + run);
            // It holds its lock while it waits for input.
            terminal.type("mkfifo input; restic backup --stdin <>input & killed=$!;"
                    + " until ls far-away/locks | grep -qE '^[0-9a-f]{64}$'; do sleep 0.1; done;"
                    + " kill -9 $killed; wait $killed; true");

            assertThat(terminal.type(damage + " && " + run)).contains("has been fetched again");
            assertThat(terminal.type(check)).contains("ok pool north");

            terminal.type("lose; " + damage);
            assertThatThrownBy(() -> terminal.type(run)).hasMessageContaining("segment 1");
            assertThat(terminal.type("restic snapshots")).contains("tidewell-unverified");
            assertThat(terminal.type(check)).contains("ok pool north");
        }
    }
}
