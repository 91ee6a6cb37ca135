package tidewell.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.tomakehurst.wiremock.WireMockServer;
import com.github.tomakehurst.wiremock.client.WireMock;
import com.github.tomakehurst.wiremock.core.WireMockConfiguration;
import com.github.tomakehurst.wiremock.verification.LoggedRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidewell.gateway.api.Api;
import tidewell.gateway.api.Api.Answer;
import tidewell.gateway.api.HttpApi;

/** What the API's own sockets see of a request that has had no answer. */
@Tag("slow")
class GivenUpRequestTest {
    private static final int PATIENCE_MILLIS = 20_000;
    private static final byte[] EMPTY_PAGE =
            "HTTP/1.1 200 OK\r\nContent-Length: 12\r\n\r\n{\"data\": []}".getBytes(StandardCharsets.US_ASCII);

    private static final byte[] NO_SETTINGS = {0, 0, 0, 4, 0, 0, 0, 0, 0};

    @TempDir
    Path folder;

    private ServerSocket server;

    @BeforeEach
    void listen() throws IOException {
        server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        server.setSoTimeout(PATIENCE_MILLIS);
    }

    @AfterEach
    void close() throws IOException {
        server.close();
    }

    private Api api(String scheme) throws IOException {
        return api(scheme, server.getLocalPort());
    }

    private Api api(String scheme, int port) throws IOException {
        String example = Files.readString(Path.of("../../examples/gateway/maker.yaml"));
        return new HttpApi(
                World.maker(
                        folder,
                        example.substring(example.indexOf("url: "), example.indexOf("requests_per_minute")),
                        "url: " + scheme + "://127.0.0.1:" + port + "\n",
                        "delay_ms: 500",
                        "delay_ms: 4000"),
                Runnable::run,
                () -> System.nanoTime() / 1_000_000,
                _ -> {});
    }

    private static CompletableFuture<Answer> read(Api api) {
        var answer = new CompletableFuture<Answer>();
        api.read(Api.Page.first(""), answer::complete);
        return answer;
    }

    private Socket accept() throws IOException {
        Socket link = server.accept();
        link.setSoTimeout(PATIENCE_MILLIS);
        return link;
    }

    private static String head(Socket link) throws IOException {
        var head = new StringBuilder();
        while (!head.toString().endsWith("\r\n\r\n")) {
            int next = link.getInputStream().read();
            assertThat(next).isNotNegative();
            head.append((char) next);
        }
        return head.toString();
    }

    /** After an orderly close the sender's system would go on sending what it has not got through. */
    private static void assertIsReset(Socket link) {
        assertThatThrownBy(() -> link.getInputStream().transferTo(OutputStream.nullOutputStream()))
                .isInstanceOf(SocketException.class)
                .hasMessageContaining("reset");
    }

    @Test
    void itsConnectionIsReset() throws IOException {
        CompletableFuture<Answer> answer = read(api("http"));
        try (Socket link = accept()) {
            assertIsReset(link);
        }
        assertThat(answer.join()).isInstanceOf(Answer.Failed.class);
    }

    /** Ending its stream alone would leave its bytes in the connection, and later requests behind them. */
    @Test
    void soItIsWithHttp2AndTheNextRequestHasANewOne() throws Exception {
        SSLContext usual = SSLContext.getDefault();
        SSLContext own = trustingItself();
        SSLContext.setDefault(own);
        try {
            Api api = api("https");
            for (int request = 0; request < 2; request++) {
                CompletableFuture<Answer> answer = read(api);
                try (Socket link = accept()) {
                    var tls = (SSLSocket) own.getSocketFactory().createSocket(link, null, false);
                    tls.setHandshakeApplicationProtocolSelector((_, _) -> "h2");
                    assertThat(head(tls)).startsWith("PRI * HTTP/2.0");
                    tls.getOutputStream().write(NO_SETTINGS);
                    assertIsReset(link);
                }
                assertThat(answer.join()).isInstanceOf(Answer.Failed.class);
            }
        } finally {
            SSLContext.setDefault(usual);
        }
    }

    @Test
    void aWriteThatIsAnsweredGoesWholeOverHttp2() throws Exception {
        SSLContext usual = SSLContext.getDefault();
        SSLContext.setDefault(trustingItself());
        var cloud = new WireMockServer(WireMockConfiguration.options()
                .bindAddress("127.0.0.1")
                .httpDisabled(true)
                .dynamicHttpsPort()
                .keystorePath(folder.resolve("mock.p12").toString())
                .keystoreType("PKCS12")
                .keystorePassword("mock-only")
                .keyManagerPassword("mock-only"));
        try {
            cloud.start();
            cloud.stubFor(WireMock.any(WireMock.anyUrl()).willReturn(WireMock.okJson("{}")));
            var answer = new CompletableFuture<Answer>();
            api("https", cloud.httpsPort()).write(List.of(new Api.Order("b1", 0, 0)), Long.MAX_VALUE, answer::complete);

            assertThat(answer.join()).isInstanceOf(Answer.Done.class);
            LoggedRequest got = cloud.getAllServeEvents().getFirst().getRequest();
            assertThat(List.of(got.getProtocol(), got.getBodyAsString()))
                    .containsExactly("HTTP/2.0", "{\"commands\": [{\"id\": \"b1\"}]}");
            assertThat(got.getHeader("Content-Length")).isEqualTo("28");
            assertThat(got.getHeader("Content-Type")).isEqualTo("application/json");
        } finally {
            cloud.stop();
            SSLContext.setDefault(usual);
        }
    }

    private SSLContext trustingItself() throws Exception {
        Path file = folder.resolve("mock.p12");
        char[] password = "mock-only".toCharArray();
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(), "-keystore", file.toString()));
        command.addAll(
                List.of("-genkeypair -keyalg EC -dname CN=mock -ext san=ip:127.0.0.1 -storepass mock-only".split(" ")));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(file.toFile(), password);
        var keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(store, password);
        var trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        var context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }

    @Test
    void theConnectionsThatStoodIdleBesideItAreNotUsedAgain() throws IOException {
        Api api = api("http");
        CompletableFuture<Answer> first = read(api);
        CompletableFuture<Answer> second = read(api);
        try (Socket one = accept();
                Socket other = accept()) {
            for (Socket link : new Socket[] {one, other}) {
                head(link);
                link.getOutputStream().write(EMPTY_PAGE);
            }
            assertThat(first.join()).isEqualTo(second.join()).isInstanceOf(Answer.Done.class);
            assertThat(read(api).join()).isInstanceOf(Answer.Failed.class);

            Thread.startVirtualThread(this::answerANewConnection);
            assertThat(read(api).join()).isInstanceOf(Answer.Done.class);
        }
    }

    private void answerANewConnection() {
        try (Socket link = accept()) {
            head(link);
            link.getOutputStream().write(EMPTY_PAGE);
        } catch (IOException _) {
            // The request then fails, and the test with it.
        }
    }
}
