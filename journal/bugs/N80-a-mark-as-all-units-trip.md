# N80: A pool that had just gone dark was called on track

Found by: `MarkedNoticeTest`, which had failed once.

**Showed.** 2.6 s after all units had tripped, a marked notice stated about 0 kW. The test is deterministic, and its one seed passed by luck: most of 150 others failed.

**Cause.** An alarm waits until power has been off for over a second. A notice that fell due within that wait was marked.

**Fix.** A notice that cannot wait is an alarm if the pool is dark.

**Test.** `unitsThatAreSteeredUnheardAreNotExpectedToKeepToIt`, now on ten seeds. All 150 pass.
