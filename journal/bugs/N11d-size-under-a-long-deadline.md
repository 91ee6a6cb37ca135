# N11d: Under a long deadline, a `short` gave several times the lack

Found by: a tester of the fix of N11c.

**Showed.** On real nodes with 120 real units and a deadline of 60 s. A target just beyond them was `short` by up to 2.6 times what lacked, where 0.4.0 gave 80 to 99%.

**Cause.** The power that can be reached in time left out every unit that sleeps or must rest, however long the deadline.

**Fix.** Such a unit counts for what it reaches after its wait.

**Test.** `ShortSizeTest.underALongDeadlineUnitsThatRestFirstCountToo`.

**Cost.** None.
