# N34: Three ways in which the judge took one fact for another

Found by: the market's world. Three of 1,500 seeds broke `NEVER_SILENT`.

| seed | what showed | cause | rule |
| --- | --- | --- | --- |
| 384 | A target that was missed by seven bands ended as `unproved`, before its deadline and with no alarm. | It had the early mark of setpoints that do not sum to it. Its coordinator died, and the restarted successor took any notice for a verdict. | `unproved` needs a coordinator to have had the target's last call. The log says below which epoch that is so. Any other target that closes gets an alarm. |
| 478 | Power was outside the corridor for 5 s between two warnings. | Targets were cut to the award, and proofs of the followed part put off the next warning. The alarm for the cut hid that, until the cut ended and all units tripped. | A proof assures nothing until a deadline after the last cut. |
| 931 | A target that was missed by five bands was on track. | Half the units tripped 54 ms before it was due. The counters' hindsight still had them, also in the estimate *without* silent units, so power seemed to fall through the target. | That estimate's hindsight leaves out the units that had fallen silent by its end. |

**Cost.** The end of a cut can bring one more marked notice. A successor that never saw a target raises an alarm for it if the last revision came before its last call.

**Tests.** One each in `LateVerdictTest`, `LimitToAwardTest` and `VerdictsTest`, and the seeds in `RareMarketSeedsTest`.

**A fourth, of sizes.** In the node world, units tripped 18 ms before a target was due, and a notice bounded a lack of 4.3 kW by 0. By reading, the bounds took the last tick before the due time for the power at that time. The next tick now counts too (`VerdictsTest`). That run was not replayed.
