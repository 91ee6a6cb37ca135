# R78: A sound day was refused for its late records

Found by: a tester of the fix of [R30](R30-invented-records.md).

**Showed.** A few of 8,000 units came back one by one while checkpoints sealed the record 60 times. That day's statements were then refused on every node.

**Cause.** A forced seal makes every unit's next record late. A scan held all late records of all segments that reach back, and refused beyond its budget.

**Fix.** Segments beyond half the budget are not held. They are read again for each part, and only what bears on that part is kept.

**Test.** `LateEvidenceTest`.

**Cost.** Such a scan's time grows with the square of those segments.
