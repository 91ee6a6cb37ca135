# X301: A seller's proof names the buyer (open)

Found by: a tester.

**Shows.** A proof for the last minutes before a battery was sold names the buyer as its owner, and has some of the buyer's commands. The seller's rows in queries and statements are right.

**Cause.** A unit's leaf has one owner for a whole segment, the one at its end. A segment would have to be cut at a change of owner.

**Not mended yet.** No fix was tried.

**Test.** `LateSaleTest.theProofOfAPeriodBeforeASaleNamesTheSeller`, marked.
