# L1e: A late answer made a dead replica seem back, and entries were lost

Found by: the log's seeded world, seed 704206.

**Showed.** In 1 of 25,000 seeds. After a power cut one node of three ran. An answer that a dead replica had given seconds before, to an earlier process, reached it. So it offered to give the third node up.
That word is meant for a majority that runs. The dead replica had since regained its vote, and held committed entries that were then replaced.

**Cause.** An answer was fresh for a second after it *came*, whatever its question. The model `giveup.pml` assumes more: that it was given after the deaths.

**Fix.** The question's nonce is a random number plus the asker's clock, and every release echoes it. An answer counts for a second and a round trip after its question left, pauses included, and never replaces a later one.

**Tests.** `GivingUpTest.anAnswerThatWasLongOnItsWay...`, and the seed in `LogSeedsTest.aLateAnswerLosesNothing`.

**Cost.** The word is not offered while round trips take over 2.5 s.
