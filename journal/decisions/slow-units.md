# Slow units have a planner of their own

**Problem.** Behind a cloud with readings a minute apart, a target of 30 kW gave 2 to 10, and sound units were listed as `meter_stuck`. Every time in the planner is sized for seconds: a proof reaches back 16 s, a forecast 4 s, and a unit fails after 6 s.

**The fact that decides the design.** Nothing shows when a slow setpoint lands. All load that is on its way is an error that the quick units cannot cancel, so in a 4 s pool it must stay under a band.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where they are steered | In a package of their own. To the rest they are retired, and it is aimed at what they leave. With no slow unit, `rig/same-traces` found all 16 traces the same. | A further tier: every constant of the estimator would need a second value, in the hot path of 1,500,000 units. |
| Holds | 7 s, renewed every 2 s. The agent is quick, and writes only changes. | Holds of minutes: promise 5 and the move of a unit rest on the limit of 10 s. |
| What they prove | Nothing. Each counts as anything up to its possible load. | Carrying a reading forward: a unit that has tripped since would give a false `met`. Waiting for the next: a proof would have to reach back half an hour. That is worth building for 300 s pools, and is not built. |
| How a successor knows | The log has each unit's exact bounds before a load, since loads are rare. | The quick units' flag "may be loaded": each failover would end all proofs for a timer's length. |
| When they are loaded at 4 s | Only for what the quick units cannot give, or keep up for 45 minutes. | An even share: each end of an activation would cost a minute of targets, and no activation would be proved. |
| The budget of writes | One class, kept by the planner and by the agent, which states it as `gap_left_ms`. | A fixed gap: 96 a day would be one load in half an hour, and none could be saved up for a busy hour. |
| Their pay | By the readings, with all of the load in doubt until a reading is later than the change. | By the setpoint meanwhile: it dates the energy better, but pays a battery that never moved. |

The [figures](../../docs/figures.md#slow-units) are in the manual.

## What failed

- **Aiming at the target itself** gave 779 kW for 800, since weak and silent units both err low. They now aim 0.3 of a band beyond.
- **Loading each unit in full.** On the German signal, a dropout of one home was four bands, and two runs delivered 95.0 and 96.6%. With loads of 0.7 of a band they delivered 99.3 and 100%.
- **Releasing at once when the band is narrow.** A signal that only passed through zero released them all. Five of ten runs of `slow-units-long-activation` were then 0.4 to 6.5 points worse than the quick half alone, with an overshoot of up to 61%. The pace now goes by the widest band of two minutes, and the worst run is 1.1 points worse.
- **A new shard knew only the enrolled timer** of a dead agent, and told a false `met`. The stated times now come with the lessons.
- **Cancelling a silent unit's load** with quick units. It now counts toward the target and no further, as for [kept setpoints](kept-setpoints.md).
- **The lab ended a trial 56 s after its last target**, before the last deadlines of 300 s. One seed so had eight silent misses that were none. A trial with slow units now runs to its last deadline.
- **Excusing each record that had all of its load in doubt** paid dead units, since the reading that ends the doubt also ends the load. With such records they lost 0 to 19% of their capacity share, and quick ones 71%. Sound ones behind late counters lost 14 and 59%. A segment now says how long each slow unit's load must stand to be read, and such a load counts as a whole. Dead ones lose over 99%, or 85% at readings 300 s apart, where two of twelve got no such load in time. Sound ones lose nothing. Judging single records still let half of the dead ones pass, on minutes of a counter's noise, so the records are summed.
- **Bounding a delayed unit by its listed setpoints alone** could leave out a zero that was missed, taken for lost, or left by a lost renewal. No run showed a false `met`. The bound now includes zero for as long as the list may be incomplete.

## The drill

`examples/gateway/mixed.py` kept the five promises with 30 agents, 30 quick and 30 slow batteries, through a pause and a kill of the coordinator. All 30 targets of that time were reached. The slow batteries got 54 writes in all. A second run, on 9c391514, gave the same with 66 writes.
They gave 1.213 kWh and were paid 1.260, between bounds of 0.164 and 2.582. Five targets were missed after the fall to zero, and were told. The script's first run read the simulator's files under a wrong name, and judged nothing.

## What is left

- When a write lands is not learned, although staggered readings show it. The estimate is wider than the truth, which gives 7.5% of a slow pool's sound targets an alarm.
- A slow pool runs one to two minutes behind. It is scored as delivering, and a market that scores each second would say otherwise.
- Slow units get no test loads. One that is dead and never needed, or only for short loads or under 600 W, keeps its capacity share.
- A schedule is known ahead, but the planner sees only its present value, so slow units begin it late.
- The node world and the audit have no slow units.
