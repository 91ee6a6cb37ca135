# The lab as a gate

## The problem

The planner is about to be rewritten rule by rule, and nothing said whether a change made it worse. Lab tests each pin
one seed. Raising 49 constants by 1% failed 3 of 108 of them, and none ran most of the 74 families. The lab also scored
"needless notices", which leaves out alarms that promise 3 calls for and a control room still hears.

## What was built

- False alarms and unalarmed misses, in one class that the checker and the lab share.
- Late and coarse energy counters in the simulator. Its counters had been perfect, and the new alarm rule leans on them.
- Six families: two kinds of counter, and real hardware with late counters, with shards, in tiny pools and in a fall to zero.
- `tidewell gate`: 80 families on ten seeds against `rig/lab/baseline.csv`. It takes 51 processor minutes.

## Options for the comparison

| option | verdict |
| --- | --- |
| Each run equal to its stored one | It fails on any change. It is still the right test for a change that should alter nothing: compare the `--out` files. |
| A fixed limit for each family | Families' spreads differ a hundredfold, and 800 limits would be kept by hand. |
| Unpaired means, so that any seeds could be held against the baseline | A seed also draws the fleet and the signal, and pairing takes that spread out. For fresh seeds a baseline is written on the older commit. |
| **Paired differences, by their standard error and a floor** | Chosen. Four errors for a family, since there are 800 such comparisons. Three over all families, which catches a small loss everywhere. |

Silent misses and false `met` are absolute. The first baseline had none in 800 runs. Unalarmed misses are held to the baseline,
which had 3, all in `real-trips`.

## Calibration, and a wrong guess

A change that should mean nothing must pass. So 49 constants of the estimator were raised by 0.1%, and the gate was run on that.

| | baseline | 0.1% off |
| --- | --- | --- |
| delivered, % | 96.83 | 96.76 |
| false alarms, % | 10.68 | 10.56 |
| mean of the runs' overshoot, % | 0.29 | 0.43 |
| means that counted as worse | | 0 of 810 |

The first rule for overshoot was a ceiling on each family's worst run: twice the baseline's, plus ten points. **That failed this harmless
change twice**, with 30% in `tiny-pools` and 20% in `polled-cloud`. Rare wild overshoots are a fault of the planner (P4), and which seed
shows one is luck. The rule now counts runs over 10%: three more in a family fail, or five more in all. Those counts were chosen after this trial, in which
`tiny-pools` went from 0 to 2, and all families from 3 to 6. So one or two new wild runs pass unseen, and only more seeds can show them.

The gate's power against real losses was tested only on made-up runs, in `GateTest`. The calibration is one trial.

## The second baseline

The one judge and the rule for "on track" passed the first baseline, and were stored so that their gain cannot be lost unseen.

| mean of 800 runs | first | second |
| --- | --- | --- |
| false alarms, % | 10.68 | 1.09 |
| delivered, % | 96.83 | 96.78 |
| overshoot, % | 0.29 | 0.35 |
| unalarmed misses in all | 3 | 9 |

The last row is worse, though within the gate's floor, and the new baseline now allows it. See [N30](../bugs/N30-misses-with-no-alarm.md).
