# M6c: A maker that got a unit back lost the records of its earlier time

Found by: a developer, while fixing or checking related bugs.

**How it showed.** By reading, and then in tests. A unit went from one maker to another and back, while the first still held records. After a split those got a receipt and were not stored. Without one, the first command carried that receipt.

**Cause.** As the present maker it got the unit's receipts, which the maker between had raised.

**Fix.** While its oldest record is of its earlier time, it counts as a former maker: the records go that way, and the unit is not heard.

**Test.** `RecordsOfAFormerMakerTest.aMakerThatGetsTheUnitBackHandsThemInToo`, `ChangeOfMakerTest.aMakerThatGetsTheUnitBackIsHeardOnlyOnceItsOldRecordsAreIn`.

**Cost.** Such a unit is steered only once those records are stored.
