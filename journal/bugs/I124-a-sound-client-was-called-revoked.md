# I124: A busy node said that sound clients were revoked

**Showed.** In a run at full size, nodes logged that clients "must use a maker's or a unit's identity that is neither revoked nor expired". The same clients linked later.

**Cause.** A client of TLS 1.3 sends its CONNECT right behind its certificate, whose check waits its turn on another thread. If the handshake's 5 s run out just as the check ends, Netty fails the handshake and closes the connection, and then still decodes what had arrived.
A failed handshake has no identity, and that was reported as a bad one. With a check that ends after the close is complete, nothing is logged, which was the first order tried. The run's own logs do not show which order they met, but no other way leaves a sound certificate without an identity.

**Rule.** Nothing that arrives behind a failed handshake is answered, and the log has the handshake's own cause. The peers' port had the same message, and asks the same question first (`Handshakes.failureOf`).

**Cost.** None. The client dials again, as before.

**Test.** `LateHandshakeTest`.
