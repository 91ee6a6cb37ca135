# A second reading of changed checks

Each was read by someone who wrote neither the change nor the code under it.

## Changes that stand

| change | verdict |
| --- | --- |
| The tests that came with [the bound on overdrive](overdrive.md) | As strict or stricter. Six marks came off with limits and seeds unchanged. The two tests that were deleted were looser twins of tests that now pass. The rest of a paused shard may fail on no seed, where 12 of 40 could. Sleepers may pass a target by 3.3% of what was sold, where it was 7. |
| The marked tests of P57 and N53 in that change | They got new cases, since their former seeds pass. `noJumpBringsUnaskedPower` now stops at its first case, so it shows nothing of the other two. Ringing units are still held to no unasked power by the test of their overshoot. |
| The marks of P2e and M20 | Sound. Every other seed keeps its limit in a test that passes. The mark of P91 has no such twin, and hides its other seeds. |
| `ReadingRoomTest` no longer asks for strict order | Sound. No document promises that order, and it held up all of an identity's queries. What it guarded against was a large query that never gets in. The second new test shows that, with the former assertion. A passer that is itself slow still delays the large one, and no test bounds that. |
| `RenewedCertificateTest` was split into helpers | As strict. Both former cases make the same calls and assertions in the same order. Three cases were added. |
| The market's world holds a `short` of a target that has run out against the rest of its ramp | Sound. That is what the pool then owes, and the former check refused the true size. The same change took out its excuse for `unproved`. |
| Two cases of `LateVerdictTest` expect a `restored` after `unproved` | As strict. Both lists are still exact, and their scripted pool is proved by then. |
| `InTimePowerTest` asks a small pool to be covered after 180 s, and not 30 | Looser. It is the cost of offering no reversal that was not shown (N47). At 30 s the pool must still offer 90% of what it sold. |
| `StatedTimeInBandTest` holds seed 12 to its limit again | Stricter. That seed passes by a shift and not by a fix, and pools of 8 units now have the mark of M20. |
| The test of every split but seed 50 was deleted | Sound. Its twin has all 100 seeds at the same limit, and has lost its mark. |
| The script that showed L71 now empties the old node before it reads from it | Sound. It first asks that no node answers without the accepted targets, and keeps every later check. It does not ask that `status` names the node. |

## The gate's baseline

It was stored anew with the bound on overdrive. Against the one before, by family and on the same seeds:

| measure | all families | worse by over four standard errors |
| --- | --- | --- |
| delivered, % | 95.92 to 95.86 | `all-slow-sharp`, 89.3 to 81.5 |
| unasked power, % | 0.146 to 0.079 | none |
| unalarmed misses in a run | 0.008 to 0.010 | none |

**Not as strict.** The gate would have refused that change, and now takes the loss for normal. The fix is worth having for the other families, and its cost is recorded. But this family gained almost nothing: none of its ten runs had unasked power before, and only two overshot.
Since 0.6.0, earlier baselines also took in less `met`: 64 to 51% in `real-failovers`, 64 to 55% in `real-late-counters`, and 3 to 5 points in three other families.

## The node world's allowances

| allowance | verdict |
| --- | --- |
| With late meters, a marked notice in time stands in for an alarm | No promise states it: it is the open bug N30. It is still stricter than 0.6.0, which asked for no alarm at all in such a run. |
| An owner's energy may be 2.8 Wh outside its bounds | No promise stated it, and it was wider than its comment said: only up less down was then compared, so an error of any size passed if it was in both directions. It went with the fix of X24. |
| A unit that joins after a `short` may make it false | Too wide, and narrowed again. It had come to cover any unit's first power after any fault, but [the manual](../../docs/concepts/proof.md#what-it-cannot-see) excuses only limits that rise. It now covers units that the desk or a restore puts in service. None of 300 fresh seeds failed by that. |

## Made as strict as they were

| check | now | what failed |
| --- | --- | --- |
| `UnallocatedTargetTest` | It asks for the size again where the target is not on track. | [X26](../bugs/X26-a-doubt-hides-a-gap.md) |
| `FeedInLimitTest` | At most 9 s in doubt. A discharge failed that in one run of ten, by the agent's own random draws. It now holds the median of 41 agents to 9 s and all to 32 s, which a second reader finds looser. The marked test asks 9 s of all. | One case of four: [X27](../bugs/X27-a-late-site-meter-doubts-a-discharge.md) |
| The node world's `hasRoom` | The product's own, with a count for each simulated process. | Nothing |
| The audit's last word | `last-word` has the 9 s. `3l` keeps the manual's 31. | [X28](../bugs/X28-a-slow-last-word.md) |
| The audit's `paid` | `exact` has the 0.5%, beside the bounds. | See D2 in [the list](../../audit/promises.md). |

## Arguments that no fix is possible

| bug | verdict |
| --- | --- |
| [P1f](../bugs/P1f-commands-that-a-successor-missed.md) | Accepted. The two cases leave the same disks and the same reports, and `unknown_kw` is the tested bound. |
| [N33](../bugs/N33-first-short-of-a-jump.md) | Accepted for a sized `short` within 1.9 s, which is what its test asks. The twins part at 2 s, so they do not show that it must take 7. |
| [N53](../bugs/N53-small-lack-is-not-short.md) | Not shown. Its twins have silent units, and those of the marked test answer. |
| [P60](../bugs/P60-a-late-limit-of-zero.md) | Accepted: one supported home breaks the promise whatever it is told. The marked case is another, of plain lag in large areas, and for that the page has reasons but no proof. |
