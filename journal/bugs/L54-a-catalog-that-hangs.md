# L54: A catalog that hung on its disk was named nowhere

Found by: a tester of the log, by reading.

**Showed.** In a test with real nodes, a write of `catalog/directory` hung. The node took no more changes, and its status and health said nothing.

**Cause.** Only the pools' threads were watched.

**Fix.** A turn of the catalog's loop that lasts 15 s is a critical finding, and fails `/v1/health`.

**Test.** `AdviceOfTheStatusTest.aCatalogThatHangs...`.

**Cost.** None.
