# N49: A target could be `met` before a unit's own power showed

Found by: the lab, with the faults that N40 to N42 brought.

**Showed.** Idle units behind meters that are 4 s late began to charge by themselves, and the next target was `met` before any reading showed that. If they were silent, every target was `met` until they reported.

**Cause.** From its last reading on, the proof bounded a unit by that reading and its orders, and said nothing of that assumption.

**Rule.**

- A target is `met` only by an instant that every answering unit has been read past, paced ones too. The wait is at most 12 s.
- While a whole maker is quiet, its units count as anything within their nameplates.
- Each `met` states `unheard_kw`: the nameplates of the units that were silent at any tick of its time. That is a column of the proof, so it adds over shards, and a unit that has come back since still counts. A lost shard counts in full.

| option | `met` in `real-everyday` | left unsaid |
| --- | --- | --- |
| Silent units give only what they were told | 94% | all of it |
| Any silent unit counts as its nameplate | 45% | nothing |
| Only a quiet maker's do, and the rest is stated (chosen) | 88% | nothing |

Those are one seed each. This page once said that with the second option no large pool would ever have a `met`. That was false: 5,000 ideal units had 98% in `calm`. Small pools and faults pay for it.

**Cost.** The wait for late meters took the median time of a `met` from 2.1 to 2.6 s with 500 ideal units, and from 6.1 to 10.6 s with 500 real ones. Of the targets of 3,000 ideal units, 30% have theirs by the deadline, and not 97%.
A maker's outage now has no `met` and no `restored`, though others cover for it. Its bounds are wide too, so readings rule out fewer targets, and a miss then is an `unconfirmed` alarm. No command changes.

**A second bug.** A quiet maker takes the last proof back. Whether a notice was owed was judged before that, so a pool that had just gone dark got a marked one (`MarkedNoticeTest.unitsThatAreSteeredUnheardAreNotExpectedToKeepToIt`).

**Tests.** `UnaskedPowerTest.noTargetIsMetBeforeLateMetersCouldShowPowerOfAUnitsOwn`, `norWhileTheUnitsThatBeginToGiveItAreSilent` and `eachMetStatesTheNameplatesOfTheUnitsThatWereNotHeard`. `PacedUnitsTest`, `TwinFleetsTest`.
