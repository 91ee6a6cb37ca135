# L33: Disks that were replaced in turn lost the catalog

Found by: a tester of the core.

**Showed.** With 45,000 units and slow links, each emptied node was ready after 4 s, with a fifth of the catalog at most. After the third, no disk had it all, and the labels were gone.

**Cause.** Readiness and the status asked only the pools.

**Fix.** A node is ready only once its replica of the catalog has caught up, and its pools' pages are on its disk. It then stays so if the catalog loses its majority.
A node that restarts with its data while the catalog is down does not wait for it, since restarts must not need the catalog.

**Test.** `ReplacedDisksTest`.

**Cost.** An empty node is ready later, by the time that the catalog takes to copy.
