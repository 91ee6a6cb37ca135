package tidewell.web;

import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLSession;
import tidewell.web.identity.Admission;
import tidewell.web.identity.Credentials;
import tidewell.web.identity.Identity;

/**
 * The other end of a connection.
 *
 * @param identity asked anew for each request, and empty unless its certificate holds, with the rights that it came with
 * @param refusal what it is told then
 */
record Client(Supplier<Optional<Identity>> identity, Supplier<String> refusal) {
    static final Client LOCAL = new Client(() -> Optional.of(Identity.LOCAL), () -> "");

    static Client of(SSLSession session, Credentials own) {
        var admission = new Admission(own, session);
        return new Client(admission::identity, admission::refusal);
    }
}
