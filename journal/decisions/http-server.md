# Who gets an HTTP connection

## The problem

The JDK's HTTP server has one limit on connections, and counts them as they are accepted. Anyone who could reach the
port could hold all 2,000 without a certificate, and the operator's next connection was closed. Reading its source
(`ServerImpl` and `SSLStreams`, JDK 25.0.3) showed that no setting cures this, and that more was wrong:

| What the code assumed | What the JDK does |
| --- | --- |
| A handshake waits for nothing but the client | `SSLStreams` calls `getHostName()` on each new client: a reverse lookup in the DNS. With the DNS down, every new connection of the operator would wait for its timeout. |
| A reader gives its place back | A write has no time limit, except one on the whole response, which would end the notice streams. 256 exports that nobody read would have refused `status` for ever. |
| Targets cannot be crowded out | Handlers ran on virtual threads, which are not time-sliced. On 2 cores, two busy exports can hold both carriers. |

These three come from reading, and were not reproduced.

## The options

| Option | Why, or why not |
| --- | --- |
| No limit in the JDK's server, and a count in the handler | Strangers could then use up the process's files, and the other three faults stay. |
| A TLS gate in front of it | The identity would have to cross a loopback port that any local user can reach. |
| **Netty's HTTP codec** | Chosen, and the only one built. Netty was there for the other ports, and routes did not change. |

Connections without a good certificate wait in a lobby of 256. A full lobby refuses nobody, because the newcomer may be
the operator: the address with the most places loses its oldest. Handshakes have one thread. Admitted connections are
counted by role, since every home battery has a certificate too.

The first version lost the answers to clients that close their side after asking. Netty ends a connection at the first
end of input unless it is told to allow half closure. The tests that were written for the JDK's server caught it.

## What else was checked

| Assumption | Result |
| --- | --- |
| A reload forgets old sessions | Holds. Ticket keys belong to `SSLSessionContextImpl`, so they go with the context. A test also reconnects after a revocation. |
| Clients check a node's host name | Holds, and is now tested. Between nodes the number in the certificate is checked instead. |
| Dropping an authority ends its connections | Issuers are compared by name, which holds because each authority's name is random. |
| A half-copied folder changes nothing | **It did not hold.** With `crl.pem` missing the rest was a valid set, and every revoked certificate held again. [Identities](identities.md) has the cure. |
| A revoked client's stream ends | It was checked at each flush, which a long export need never reach. It is now checked at each chunk. |
