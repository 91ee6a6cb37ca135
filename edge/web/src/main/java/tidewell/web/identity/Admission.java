package tidewell.web.identity;

import java.util.Optional;
import javax.net.ssl.SSLSession;

/**
 * Who was let in on a connection. Its streams, subscriptions and places were given to that identity, so the connection is
 * nobody's once its certificate stands for another, or has other pools.
 */
public final class Admission {
    private final Credentials own;
    private final SSLSession session;
    private final Optional<Identity> admitted;

    /** Of a finished handshake. */
    public Admission(Credentials own, SSLSession session) {
        this.own = own;
        this.session = session;
        admitted = own.identify(session);
    }

    public Optional<Identity> identity() {
        return own.identify(session).equals(admitted) ? admitted : Optional.empty();
    }

    /** Why there is no {@link #identity}. */
    public String refusal() {
        return own.identify(session).isPresent()
                ? "the rights of this certificate have changed: connect again"
                : own.refusalOf(session);
    }
}
