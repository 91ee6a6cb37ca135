# One kind of identity on every port

## The choice

| Option | For | Against |
| --- | --- | --- |
| Server TLS, with passwords or tokens kept in the catalog | Revoked by one command | Admitting a unit would depend on the catalog, which dispatch must not; IEC 104 has no place for a token |
| **Client certificates from the cluster's own authority** | The same check on all four ports, with no lookup | Revoking means copying a file to each node |

Only the second was built. Role, name and pools are in the certificate's subject, so a node decides alone, also in a
partition or with an empty disk.

Revocation is checked against the session's certificate at every HTTP request, and on all other connections whenever
the list changes. A check in the handshake alone would miss a maker's link that stays up for months, and a resumed
session. For the same reason a reload replaces the whole TLS context: a resumed session would go on showing the old
certificate. The list never expires, since a cluster that stops because nobody renewed a file is the worse failure.

## The cost of TLS

A calm minute with `tidewell operate` and `tidewell simulate` against three nodes on loopback, with the JDK's TLS. One
run each, one after the other, on a 32-core machine whose load from other work moved between about 40 and 100.

| 3,000 units | Plain | TLS |
| --- | --- | --- |
| Delivery rate | 100% | 100% |
| CPU seconds, all nodes | 125 | 145 |
| Dispatch latency, p50 and p99 | 20, 54 ms | 44, 164 ms |
| Peak memory of the largest node | 525 MB | 659 MB |

At this size most of the CPU does not depend on the fleet, and the changing load may explain the latency. These runs
show that the whole job works over TLS, and say little of its cost at 60,000 units, which has not been measured.
