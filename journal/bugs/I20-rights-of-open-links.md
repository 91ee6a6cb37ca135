# I20: A changed identity kept its open streams and links

Found by: a tester of the clients and connectors.

**Showed.** On a real node. An operator's row went from one pool to another. Its stream went on with the old pool's notices, and had no warning for 7 of 7 missed targets of the new one. A former maker still steered 20 of 20 units.

**Cause.** A connection was closed only if its certificate stood for nobody.

**Fix.** Each connection on each port keeps who was let in (`Admission`). It is nobody's once that differs, so its requests are refused and the sweep closes it.
The sweep no longer waits for the goodbye of TLS, which a client could draw out.

**Cost.** An operator that only gains a pool must connect again too.

**Test.** `ChangedRightsTest`.
