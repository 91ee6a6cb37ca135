package tidewell.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class LobbyTest {
    private static final InetAddress OPERATOR = InetAddress.ofLiteral("192.0.2.1");
    private static final InetAddress CROWD = InetAddress.ofLiteral("192.0.2.2");

    private final Lobby<String> lobby = new Lobby<>(3);

    @Test
    void aFloodFromOneAddressPushesOutOnlyItsOwn() {
        lobby.enter(OPERATOR, "operator");
        lobby.enter(CROWD, "0");
        lobby.enter(CROWD, "1");
        for (int next = 2; next < 100; next++) {
            assertThat(lobby.enter(CROWD, "" + next)).contains("" + (next - 2));
        }
    }

    @Test
    void leavingFreesOnePlaceHoweverOftenItIsSaid() {
        lobby.enter(CROWD, "a");
        lobby.enter(CROWD, "b");
        lobby.enter(CROWD, "c");
        lobby.leave(CROWD, "a");
        lobby.leave(CROWD, "a");
        assertThat(lobby.enter(OPERATOR, "first")).isEmpty();
        assertThat(lobby.enter(OPERATOR, "second")).contains("b");
    }
}
