# P4: Overshoot with no fault, and beyond the award (now a figure)

Found by: the outside review of 0.4.0.

| showed | cause | fix |
| --- | --- | --- |
| With `limit_to_award`, reversals carried the real fleet 5.8% beyond the award, and ideal units were over it for 44% of the time. | The award was steered to as a target. | A cut target is a limit (`Aim.atLimit`). `Clearance` keeps half a band inside it, and a tenth of what late meters have lately had on its way. |
| Sleepers overshot by 44% as they woke. | All 500 had been asked within 5 s. Their readying loads came at once, at a time that nothing foretold, and after the target had turned. | Until one of a kind has woken, those loads are turned against each other. |
| The real fleet overshot a jump by up to 18%. | Homes whose meters are 2 to 3 s late make a third of the jump unseen. The forecast is off by 3 to 4% of the jump, which is several bands of a small target. | Steering stays short by 15% of what they have on its way, less a band. |

**Tests.** `OvershootWithoutFaultTest`.

**Still open.** The jump. Of 40 sharp runs of 1,000 real units, 3 overshoot by over 3%, where 6 did, and the worst by 18%. The error is as large at the deadline as before it, so staying further short misses the target instead:
22% cost 1.4 points and still left 8%. Only meters that are read sooner, or a better model of each unit, can mend that. Sleepers that wake together still overshoot by up to 3.2%, on the way to their first target.

**Traced further.** In pools of 120 real units, one sharp run in five overshoots by over 3%, and the worst of 96 by 50% of a small target, which is 9% of what was sold. Most are jumps toward zero.
Rationed units keep their load, so homes are driven through zero against them. Those rest before they reverse, or ring, for times that nothing has yet shown, and power is late or swings back.
Near zero no aim avoids that: after a jump from -457 to 13 kW, anything outside 0 to 14 kW counts, and the forecast was 20 kW off.

**Tried for that.** Steering toward zero by 5 or 10% of what late meters have lately had on its way, after falls too, fading over 2.5 or 4 s. At best 6 of 64 runs overshot where 14 did, but the worst was 59% where it was 42%,
pools of 400 units were no better, and it cost up to 1.4 points. It was not kept.

Stopping rationed units first in a fall did not mend it either. Of 48 sharp runs of 120 units, 11 overshoot by over 3%, the worst by 42%, and 77.4% of the targets are delivered.
With their load taken to its new duty in the jump's first revision it was 11 runs, 29% and 74.2%. With it taken toward zero by the whole jump it was 14 runs, 35% and 76.8%. Neither was kept.

**Quick units with no budget.** Most of those runs have another cause. A small pool's few quick units take every small correction, and so have spent their commands: a jump's first revision moves 19 of 62 of them.
Steering then drives homes far through zero, against a load that is gone half a second later. Letting the first revision of a step of over ten bands use a unit's last spare command (in `Survey.addSteerable`) moves 58 of the 62.

| 48 sharp runs of 120 real units | over 3% | worst | missed targets |
| --- | --- | --- | --- |
| as kept | 12 | 42% | 165 |
| a jump may use the last spare command | 2 | 54% | 121 |
| small corrections leave one more command spare | 9 | 48% | 124 |

The third row [is in now](../decisions/a-command-in-reserve.md), and the second is not. It also took shifts of a share for jumps, and a split missed a target (`ShardedPoolTest`). A pool with no quick units strayed by over 1% (`StrayPowerTest.alsoWithNoQuickUnits`).

Three narrower forms were tried, on 96 such runs:

| change | over 3% | worst | missed targets a run (3.4 as kept) |
| --- | --- | --- | --- |
| The last spare command only for units that lag by 1.25 s at most, with the price of [P3d](P3d-holds-that-end-unevenly.md) | 5 | 41% | 2.5 |
| And steering's later moves count on such units when they have no command now | 4 | 62% | 2.0 |
| And on all units, with quick meaning 2 s | 1 | 57% | 2.0 |

The first passed every lab test, and is still not in. With it the pay of three sharp runs was 0.58 to 0.69% off the truth, where 0.5% is promised (`CountedEnergyTest`, `StatedEnergyTest`).
Either half alone broke one of them. Whether that is a bias or chance was not traced, and is the next step.
The second also took the cover of a trip, a stray with no majority, a `restored` and waking sleepers ([P6e](P6e-other-sleepers-overshoot.md)) past their tests' limits. The third made pools with no quick units stray twice as often.

Bounding the moves of late units by the lasting need, or keeping them on the target's side, left 9 to 11 runs over 3%, and the worst at 19 to 33%. Neither was kept.
Energy counters do not mend the forecast either: in five runs that were traced, they were often off the other way.

**After a split.** A jump to 2% of what was sold, 9 s after a split, overshoots by over 3% of a tenth of it in some runs. So do the same shards with no split, so it is this bug (`norDoThoseOfShardsSomeSecondsAfterASplit`, expected to fail).

**Units that ring.** When every unit rings by 30%, 10 of 24 sharp runs overshoot, by up to 109% of a small target. Stopping short by 3 or 4.5 times the learned overshoot, and not twice, was no better. Test: `norDoUnitsThatRing`, expected to fail.

**Cost.** A cut target is delivered 1.5% short of the award, and by more for some seconds after a reversal of the real fleet. One that is less than a band beyond the award may so be missed; it is told, as before.
On those 40 runs delivery went from 94.9 to 95.0%, and with sleepers it stayed at 74%.

**Since then** what is left is [a figure with a ceiling](../decisions/ceilings.md), and no test of it is expected to fail.
