package tidewell.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class YamlTest {
    record Peer(
            @Range(min = 1, max = 65_535) int httpPort,
            @Default("cloud") FleetRow.Link link) {
        Peer {
            if (httpPort == 13) {
                throw new InputException("13 is taken.");
            }
        }
    }

    record Config(
            List<Peer> peers,
            @Default("1.5") double holdSeconds,
            @Default("{}") Map<Integer, String> routes,
            @Nullable Boolean quiet) {}

    @Test
    void aRecordIsFilledWithDefaultsAliasesAndMerges() {
        Config config =
                read("peers:\n- &a {http_port: 80}\n- *a\n- {<<: *a, link: DIRECT}\nroutes: {1: 'x:1'}\nquiet: yes");

        Peer cloud = new Peer(80, FleetRow.Link.CLOUD);
        assertThat(config)
                .isEqualTo(new Config(
                        List.of(cloud, cloud, new Peer(80, FleetRow.Link.DIRECT)), 1.5, Map.of(1, "x:1"), true));
        assertThat(read("peers: []").quiet()).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            peers: []~hold: 2                    | c.yaml line 2: unknown key "hold". The keys here are: peers, hold_s
            peers:~- {http_port: 1}~- {port: 2}  | line 3: unknown key "port"
            hold_s: 2                            | line 1: the key peers is missing
            peers: []~hold_s: 2~hold_s: 3        | line 3, hold_s: the key is given twice
            peers: []~hold_s: 2 s                | line 2, hold_s: "2 s" is not a number
            peers: []~hold_s: [2]                | one value is expected
            peers: {http_port: 70000}            | http_port: 70000 is out of range
            peers: {http_port: 1.5}              | 1.5 is not a whole number
            peers:~- {http_port: 13}             | line 2, peers: 13 is taken.
            peers: []~routes: {a: b}             | the key is not a whole number
            peers: []~quiet: maybe               | neither true nor false
            peers: [~hold_s: {                   | this is not valid YAML
            just words                           | keys and values are expected
            ~                                    | c.yaml: it is empty
            """)
    void aWrongFileIsRefusedByLineAndKey(String lines, String message) {
        assertThatThrownBy(() -> read(lines.replace('~', '\n')))
                .isInstanceOf(InputException.class)
                .hasMessageContaining(message);
    }

    @Test
    void aValueWrittenInlineReadsBackTheSame() {
        Yaml yaml =
                Yaml.read("c.yaml", new StringReader("peers:\n- http_port: 80\nroutes:\n  1: it's a, b}\n  2: '007'"));

        assertThat(read(yaml.inline())).isEqualTo(yaml.as(Config.class));
    }

    private static Config read(String text) {
        return Yaml.read("c.yaml", new StringReader(text)).as(Config.class);
    }
}
