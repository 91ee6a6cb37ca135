# Awards as steps in a pool's settings

## The problem

One `sold_kw` held for both directions and all times. Markets sell each direction in blocks, so a pool between awards warned of a silent
operator and of lost cover, and nothing in the record said what was owed.

## Where the awards live

| option | for | against |
| --- | --- | --- |
| A timer that changes `sold_kw` each quarter-hour | No new format | It depends on the catalog being up at that instant, cannot look ahead, and moves the band. |
| A table of its own in the catalog | Any length | Dispatch and statements would need the catalog, which they never have. |
| **In the pool's settings** | They already reach the pool's log, its snapshots and every segment, so the award is sealed with what was delivered | Each segment carries them, so they are bounded: a day back, 35 days ahead, 1,000 steps each way. |

These were weighed, and not built side by side: the first two fail on a requirement and not on a figure.

They are step functions, one for each direction, and not rows. A table that sells only upward then needs no rule for merging, and a repeat
of a table compares equal.

## Rules that were not obvious

- **The past is never changed.** A statement reads the award from the segment that holds the target, and a segment is cut minutes
  later. An edit that reached back would change what was owed after the fact.
- **Gaps are zero only once the first award has begun.** Otherwise loading tomorrow's first table would stop today's `sold_kw`. A
  row that is already over counts as a beginning. Without that, a day's table loaded at noon left `sold_kw` in force until the evening's block.
- **Any excess over a limited pool's award is `short`**, even inside the band. The planner is aimed at the award, and its proof of that
  allows a band below it, which is more than a band below the target.
- **The band stays with `sold_kw`.** An award of zero would give a band of zero.

The [energy schedule](energy-schedule.md) is a third such function.
