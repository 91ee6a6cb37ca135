package tidewell.web.identity;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import javax.net.ssl.SSLSession;

/**
 * Who was let in on a connection. Its streams, subscriptions and places were given to that identity, so the connection is
 * nobody's once its certificate stands for another, or has other pools.
 */
public final class Admission {
    /** Each look also tells {@link Expiries} that the certificate is in use. */
    private static final long LOOK_EVERY_NANOS = Duration.ofSeconds(10).toNanos();

    /**
     * Only other files, or the end of a certificate in its chain, can change who a certificate stands for. Reading one
     * that names a thousand pools takes longer than all the rest of a target.
     */
    private record Look(Optional<Identity> identity, Trust trust, Instant end, long nanos) {}

    private final Credentials own;
    private final SSLSession session;
    private final Optional<Identity> admitted;
    private volatile Look last;

    /** Of a finished handshake. */
    public Admission(Credentials own, SSLSession session) {
        this.own = own;
        this.session = session;
        last = look(own, session);
        admitted = last.identity;
    }

    private static Look look(Credentials own, SSLSession session) {
        // Files that come in between make the next call look again.
        Trust trust = own.trust();
        Instant end = Credentials.shownIn(session).map(trust::endOf).orElse(Instant.MIN);
        return new Look(own.identify(session), trust, end, System.nanoTime());
    }

    @SuppressWarnings("ReferenceEquality")
    public Optional<Identity> identity() {
        Look look = last;
        if (look.trust != own.trust()
                || !look.end.isAfter(Instant.now())
                || System.nanoTime() - look.nanos > LOOK_EVERY_NANOS) {
            Look now = look(own, session);
            look = new Look(now.identity.equals(admitted) ? admitted : Optional.empty(), now.trust, now.end, now.nanos);
            last = look;
        }
        return look.identity;
    }

    /** Why there is no {@link #identity}. */
    public String refusal() {
        return own.identify(session).isPresent()
                ? "the rights of this certificate have changed: connect again"
                : own.refusalOf(session);
    }
}
