package tidewell.modbus;

import org.jspecify.annotations.Nullable;
import tidewell.web.identity.Credentials;

/** Who the unit is to a node. */
record Caller(
        String pool, String unit, String clientId, @Nullable Credentials tls) {
    Caller(String pool, String unit, @Nullable Credentials tls) {
        this(pool, unit, unit, tls);
    }

    /** A second connection to a node would push the first out if it had the same id. */
    Caller toward(String formerPool) {
        return new Caller(formerPool, unit, unit + "@" + formerPool, tls);
    }
}
