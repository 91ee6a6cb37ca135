# I15: A pool's troubles were denied by a node that could not know

Found by: a tester of the clients and connectors, by reading.

**Showed.** In a test only. `/v1/pools/POOL/troubles` said "there is no pool" on a node that was cut off from the catalog.

**Cause.** It read the node's own copy, as in [L12](L12-current-listings.md).

**Fix.** It finds its pool as the other routes do, and answers 503 if it cannot tell.

**Test.** `ClusterTest.aNodeThatCannotAskTheCatalogDoesNotDenyAPoolItsTroubles`.

**Cost.** The troubles of an unknown pool take up to a second to refuse.

**Beside it.** The docs said that IEC 104's points 202 and 203 stay on for a period plus 2 s. In every release it is 6 s, which is less for periods over 4 s.
The docs were corrected: each change is sent unasked, and the longer time would show a sound pool as `short` for up to a minute.
