# L13b: Two histories of the catalog were merged

Found by: a developer who tried to break fixes that others had made.

**Showed.** All members went back to old disks while the one node that knew more was cut off. They enrolled a unit, or only noted the silent node, and so used lost version numbers again.
When the node came back, whichever side was behind took the other's later rows. A confirmed enrolment was gone without a word, and its slot went to a second unit in the pool's record.
A [founder on an old disk](L2-grown-from-one.md) that had made more changes than the cluster was not noticed either.

**Cause.** Copies and pages were known by their version alone.

**Fix.** A leader signs its first change, and the directory keeps the last 256 authors. Every poll, answer and page names the author of its version.
A node takes nothing that does not follow on from its own copy. A leader that hears another history refuses changes, and `status` names the nodes.
A pool's log also takes no definition of another history, nor one that puts a second unit in a slot, since one of its replicas may have obeyed the other history before the two met. The catalog then refuses changes too.
Only a node that takes itself for the whole catalog gives up its copy, whole, for a longer one from a node that it does not know.

**Tests.** `CatalogRebuildTest`, from `aChangeThatWasConfirmed...` to `changesGoOnOnce...`; `OldSoleFounderTest`; dispatch's `DisputedDefinitionTest`.

**Tried and failed.** Checking only before a rebuild, with 16 authors in each poll. It missed a history that had overtaken the lost one, and let the nodes' copies mix.

**Cost.** While a node of another history runs, nothing changes and no replica is moved, even if that node alone is wrong: it must be emptied. So must one that was away for 256 authors.
The list takes up to 4 KB of one row. A node of 0.4.0 checks nothing, and if it is ahead there is no rebuild.
