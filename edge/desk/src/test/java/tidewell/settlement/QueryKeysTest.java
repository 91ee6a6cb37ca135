package tidewell.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidewell.settlement.ledger.CutRule;
import tidewell.web.NodeClient;

/** What would narrow a query, and does not, is refused. Its answer would show what the asker did not mean to show. */
@Tag("slow")
class QueryKeysTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            availability --owner Ada                      | --owner does not go with `query availability`
            availability --epoch 1                        | --epoch does not go with
            statement --day 2027-01-01 --unit u1          | which takes: --day, --zone, --as-of
            notices --unit u1                             | --unit does not go with
            commands --zone Europe/Berlin                 | zone goes only with day
            """)
    void onTheCommandLine(String words, String cause) {
        Desk.Run run = Desk.offline((Object[]) ("query --pool p --archive none " + words).split(" ", -1));

        assertThat(run.status()).isEqualTo(2);
        assertThat(run.text()).contains(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            availability.csv?owner=Ada                    | unknown key "owner"
            proof.json?unit=u1&owner=Ada                  | unknown key "owner"
            statement.csv?day=2027-01-01&from=2027-01-01  | unknown key "from"
            roster.csv?as_of=1                            | unknown key "as_of"
            settlement.csv?unit=u1&unit=u2                | unit twice
            settlement.csv?zone=UTC                       | zone goes only with day
            segments.zip?after=0&unit=u1                  | no selection
            segments.zip?through=1                        | only with after
            epochs/1?epoch=2                              | another epoch
            """)
    void overHttp(String query, String cause, @TempDir Path root) throws IOException {
        try (var desk = new Desk(new Replicas(root, CutRule.DEFAULT));
                var client = new NodeClient(desk.address(), null)) {
            assertThatThrownBy(() -> client.open("/v1/pools/" + Replicas.POOL + "/" + query)
                            .close())
                    .hasMessageContaining(cause);
        }
    }
}
