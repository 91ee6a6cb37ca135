# Offers of a fleet that changes

Six faults of `offer` had one cause ([M301](../bugs/M301-offers-of-power-that-is-not-there.md)): the series says what a pool covered, and not with which units or under which limits.

## Where the past ratings come from

| option | why not |
| --- | --- |
| A column in the series | It changes the sealed format. |
| The units of each segment | 8,000 segments in four weeks, each with up to 500,000 units, in shards on other nodes. |
| Undo the rows of `changes.csv` from today's fleet | A large request lists only some of its units, and a pool cannot tell whether the rest were enrolled or retired. Guessing the worse would lower the offer after each large enrolment. |
| The series' available power as a stand-in | It lies well under the ratings, so it shows only a large loss. |
| **Each change notes what it adds to the pool's ratings** | It is a few more rows of a table that exists, and needs no pass over the fleet. |

Changes that 0.8.0 recorded have no such rows. For them only the cap by today's ratings holds, and the older rule that follows the last day's blocks down.

## What is taken off

The first form took the whole ratings of all that had left off every older hour, and worked the margin out from that history. The property test failed on 3 of 40 seeds.

- In one, a fleet had shrunk by over half, and its offer was 0 for as long as the old hours were recalled.
- In two, enrolling more units lowered the offer by 1%. They raised the old hours and not the last day's, so the rule for a fallen fleet acted.

Now the margin comes from the figures as they were, and only the like days are set against today's fleet. Whole ratings are taken off only for what left in the last two days of figures. After that the figures themselves show the loss. All 40 seeds pass.
A unit that comes back counts against those that left, or an hour's suspension would lower the offer for days. At first new units did too. A tester then replaced 36 of 40 by units that were not installed yet, and got a bid of 99 kW on 20 kW that worked. So the record keeps the two kinds apart.
The same tester lost the note of a retirement by restoring a pool beside a living catalog. Such a restore now notes what the pool has lost since its backup. The first form of that never ran, since its test signed the request and a real restore does not. The next tester saw that.

## Limits and absences

A past hour is scaled down only as far as tomorrow's limit is lower than its own. It is never scaled up, since the limit may not have been what bound it.
A test makes its time unknown. So does a dip to under half of the ratings that the pool had both before and now. Mere growth does not, or a young pool would lose its history by enrolling.
