# Inverters that ring

With 30% overshoot on every unit the planner delivered 83% of targets, and a plain proportional split 98.8%. So the fleet could follow, and the planner was at fault.
All figures are the lab's, with 3,000 units in 3 pools, and seed 1 (165 targets) unless said.

Of what follows, only stopping short is left. The overshoot now comes from [a fit of each kind](fitting-a-kind.md), with a second-order response.

## Causes

1. Misses came on steep ramps, where a step is several bands. Power went past each new target, and so out of the corridor. The forecast is first order, and cannot show that.
2. The top of a swing was learned as gain. The settled unit then seemed to stand short of its goal, its settling time grew to 8 s, and it was named `not_following`.
3. The way back from a swing looked like a failure. The allowance for it faded with the learned lag, which a first-order fit makes almost zero.

The last two set about 5,000 ceilings on 3,000 healthy units, most in the first seconds.

## What was tried

| change | delivered % | ceilings set |
| --- | --- | --- |
| none | 83.0 | 4,976 |
| no lead toward the next target | 85.5 | |
| moves 7.5 times as dear, so less overdrive | 84.9 | |
| the same, and all tiers alike | 88.5 | |
| smaller strides | 83.0 | |
| stop short by a fixed 20% or 30% of each step | 100 | |
| stop short by a learned overshoot | 87.3 | 4,590 |
| the same, learned sooner and taken twice as large, with a wider allowance on ringing kinds | 97.6 | 3,353 |
| in place of that allowance, a ceiling waits while a moved unit is still falling | 99.4 | 1,193 |
| and the top of a swing teaches nothing | 100 | 361 |
| those two, without stopping short | 96.4 | 307 |

The first guess, overdrive, was wrong. A fixed share would slow fleets that do not ring. The learned one failed at first because the false gain hid the overshoot that it was measured against.
A second-order response for each unit was not built: it needs a speed in the filter, the forecast and the proof.

A kind's mean response shows about 17% where 30% is true, since its units peak at different ages. On seeds 101 and 102, a factor of 1.5 gave 98.5%, and 2 gave 100%.

## Only for prompt meters

Applied to every unit, this cut the real fleet's ceilings on the sharp signal from 4,947 to 1,340, but its delivery fell from 88.7% to 87.3% (seeds 103 to 107), and its worst overshoot doubled.
The cause was not found. Its late registers show at most 5% of a true 10 to 20% overshoot, so little is lost by leaving them out, and they are. Their false ceilings remain.

With that limit, seeds 101 and 102 gave 99.7% for ringing (90.0% before), but each real family and `maker-outage` lost one or two of 330 targets. That may be chance.
So the change now acts only on a kind that has been seen to ring: three readings clearly beyond all that was asked.

On a fresh seed, 201, ringing then went from 90.9% to 98.8%, its energy error from 1.54% to 0.79%, and its notices from 23% to none. That is short of the aim of 99.5%, and the two misses were not traced.
`calm`, `maker-outage`, `share-trip` and the three real families scored the same in every column. Ringing on a sharp signal or through faults was not measured.

## Left alone

| family | finding |
| --- | --- |
| `each-sleep` | 83.0%. In the two pools that were plotted, every miss is in the first 26 s. All units start asleep and need 20 s, while scoring starts at 10 s. So about 6 of 55 targets cannot be met, and the best possible is about 89%. One or two more in each pool are lost as the units wake. |
| `each-reversal-20s` | 100% before this change, on one seed. |
| `polled-cloud` | 97.1%, with 5.8% energy error. The traces show a steady lag of about half a step, from the 5 s cycle. Running ahead by more than a band would leave the corridor. Nothing was tried. |
