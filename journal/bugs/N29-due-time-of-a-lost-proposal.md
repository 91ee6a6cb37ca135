# N29: A lost proposal lent its due time to a later target

Found by: a tester of the core, by reading.

**Showed.** In a test only. A coordinator proposed a target in vain, and was deposed. The epoch went to a later target of the same value, which that replica's planner judged from the earlier one's due time.
Power from before a target was due could so have proved it `met`. Three tries on real nodes showed none.

**Cause.** The planner is aimed anew only if epoch or value change.

**Fix.** It is also aimed anew if it has a due time from before the committed target's earliest.

**Test.** `TargetInForceTest.aProposalThatWasLostLendsItsTimeToNoLaterTargetOfTheSameValue`.

**Cost.** None.
