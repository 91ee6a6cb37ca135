# N102: A wrong estimate passed for sure, and a plain miss had no alarm

Found by: the node world, seeds -600195 and 2000600017, both with exact meters.

**Showed.** After a reversal, a target was missed by 3 to 12 bands. It got a marked notice, and then `unproved`.

**Cause.** A survey serves verdicts for half a second. Its doubt was worked out only when a verdict first asked, from the units as they were by then.
Reports that had come meanwhile had mended the units' errors, and so took the doubt from an estimate that still had them. One such moment put the target on track for good.

**Wrong guess.** That the mark of a gap stood in for the last call. The last call was made, and went by that moment.

**Fix.** The doubt is taken with each survey. On the code that they were found on, both seeds then pass.

**Cost.** In a pool of under 1,000 units, every survey reads each unit once more, and not only those that are judged.

**Test.** `DoubtOfItsSurveyTest`.
