# Energy that no counter dates widens every period that it may touch

**Problem.** Four known bugs had one cause: energy with no known time ([M34](../bugs/M34-a-late-energy-counter.md), [M50](../bugs/M50-power-that-no-command-explains.md),
[M51](../bugs/M51-an-inverter-out-of-reach.md), [X24](../bugs/X24-an-owners-bounds.md)). Each had a partial rule of its own, which reached only the pool, only ten minutes, or only one direction.
A setpoint that outlives its agent is a fifth case.

**Rule.** Such energy is a span, a direction, a greatest power and a greatest sum (`Uncounted`). Each second may have that power, and each quarter-hour that sum. Every reader finds these first (`Gaps`), and draws records afterwards.

| option | result |
| --- | --- |
| Share a gap's doubt evenly among its quarter-hours, in both directions | Tried first. It is false for any one quarter-hour, and was 59 and 117% wide where the tests allow 50 and 100. |
| **The record flags the direction, and what its doubt is of** | Chosen. The doubt no longer lowers sound earlier records, so an inverter out of reach is narrower than before. |
| A field of its own for uncounted joules | It would change the leaves of proofs, and every verifier. Flags fit into the marks. |
| Read all rows twice | Only units with a flag or a `revert_ms` are. Their flagged records are sealed among the late ones, where they are found without decoding rows. |
| Look a day back for loads that have not ended | About 288 segments of each log for every page of the series, by arithmetic, and still false on the second day. **Each seal carries the open loads on** instead. |
| Keep `RecentPay` for small late doubts | It was a second way to do what `LaterDoubts` does. That now learns a unit's doubts as its commands queue up, a minute or two ahead. An agent flags any doubt that reaches further. |

## Widths

Pools of 120 units on sharp targets for 300 s, on seeds 1001 to 1008, with the same planner. A width is the mean share of a direction's true energy, and "outside" counts 16 directions.

| case | pool, before | after | outside, before | after | owners, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| ideal units | 0.70% | 0.70% | 0 | 0 | 0.78% | 0.78% |
| real units | 0.61% | 0.62% | 0 | 0 | 0.70% | 0.70% |
| with trips | 1.0% | 1.3% | 0 | 0 | 1.1% | 1.1% |
| with flapping links | 0.51% | 0.57% | 0 | 0 | 0.68% | 0.68% |
| with slow commits | 0.71% | 0.74% | 0 | 0 | 0.75% | 0.75% |
| no agent states a lead, and all counters are prompt | 0.61% | 8.2% | 0 | 0 | 0.70% | 0.70% |
| the same with a third of them 2 s late | 3.3% | 11% | **7** | 0 | 3.7% | 3.9% |
| counters 8 s late | 18% | 16% | 0 | 0 | 16% | 17% |
| counters of 1 Wh | 11% | 9.7% | 0 | 0 | 8.3% | 12% |
| counters of 10 Wh | 24% | 18% | 0 | 0 | 17% | 18% |
| a fifth of the inverters out of reach for 100 s | 37% | 22% | 0 | 0 | 35% | 12% |
| a tenth are silent and give power by themselves, in 140 s | 0.72% | 30% | **16** | 0 | 0.73% | 13% |

The rules for coarse counters and idle counts were mended on these seeds.

## What went wrong on the way

- The idle counts first went through `EnergyTally`. Before a unit's first report its ratings are unknown, so five seconds of noise passed for a coarse digit. Bounds with flapping links went from 0.5 to 7.6%. They now have a class of their own.
- We guessed that X24 needed wider doubts. Its cause was a sound counter that was taken for late.

## What it leaves

- A page of the series is sealed minutes after its quarter-hour, and lacks a doubt that is stated later. `resettle` has it.
- An agent states under a watt-hour of idle energy only once more has come, and one without notes loses it in a reboot.
- A restore loses the open loads with the log, and a retired slot's are dropped at the next seal. A pool that makes no revision from a period's start until a day after it states none.
- Records that 0.7.0 stored have no mark for an undated counter, so theirs still pass for prompt.
