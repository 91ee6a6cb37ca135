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

## Keeping a revocation

The list is a file that people copy, so it gets lost, or replaced by an older one or by another authority's. Each revived every
revoked certificate. The JDK's `generateCRL` also reads only the first list of a file, so a second authority's was silently ignored.

| Option | Why, or why not |
| --- | --- |
| Demand the file | Done. It does nothing against an older list. |
| Refuse a list that lacks an earlier revocation | It would hold up the revocations of a new authority, and is forgotten at a restart. |
| The JDK's revocation checker | It refuses all certificates of an authority that has no list, which a cluster in the middle of changing authorities may lack. |
| **Keep every serial ever seen, in the data folder** | Done. The cost: a revocation cannot be taken back, which `pki` never offered. |

A client checks the node in the handshake, by its own copy of the list, since a revoked node cannot be asked for a newer one.

## The cost of TLS

A calm minute with `tidewell operate` and two `tidewell simulate` against three nodes on loopback, with the JDK's TLS.
One run each, one after the other.

| | 60,000 plain | 60,000 TLS | 3,000 plain | 3,000 TLS |
| --- | --- | --- | --- | --- |
| CPU seconds, all nodes | 198 | 237 | 125 | 145 |
| Units for each busy core | 17,549 | 14,671 | 1,387 | 1,201 |
| Dispatch latency, p50 and p99 | 26, 530 ms | 44, 669 ms | 20, 54 ms | 44, 164 ms |
| Peak memory of the largest node | 796 MB | 853 MB | 525 MB | 659 MB |
| Delivery rate | 85.3% | 60.3% | 100% | 100% |

TLS cost about a fifth more CPU, and all five promises held in each run. Neither pair is clean:

- The 60,000 units shared 8 virtual cores with the nodes, and every JVM was cold. The simulators fell up to 3.7 s behind
  the clock without TLS and 7.5 s with it, which alone makes a pool miss targets. How much of the lost delivery is the
  nodes' is not known. Linking the 2,900 direct units took 30 s and more even without TLS. With it, nodes closed some
  connections first, probably at the 5 s limit on a handshake.
- The 3,000 ran on 32 cores whose load from other work moved between about 40 and 100.

A fair figure needs the simulators on other machines. A native TLS library was not tried.
