# L13c: The rebuild never began if the node that knew more started late

Found by: a developer who tried to break fixes that others had made.

**Showed.** The catalog answered "It is being rebuilt. Try again." for ever.

**Cause.** The leader saw a later version in that node's poll, but never asked for it: a node that knows a leader asked only the leader, which here was itself.

**Fix.** A node that has shown a later version is always asked.

**Test.** `CatalogRebuildTest.itBeginsThoughTheOnlyNodeThatKnowsMoreStartsLate`.

**Cost.** One more poll when a node is heard to be ahead.
