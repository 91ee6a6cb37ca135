# X3: Checks of the audit that had been loosened

Found by: the outside review of 0.4.0.

**Showed.** 0.4.0 passed the audit in runs where its pay was 5% low and its `short` notices were false.

**Cause.** Each check below was eased when a run failed it, or was born with room for a known fault.

| check | was | is |
| --- | --- | --- |
| `paid` | 90 to 100.5%. Later 0.5%, but less the statement's own `off_schedule_kwh`, so that any energy put there passed. | 0.5% each way. The audit works out from its own targets when a schedule ran alone, and checks that column too. |
| `3i` | Only an epoch's first `short`, and only after 1 s in the band. | Every `short`, after 0.5 s. A repeat needs power outside the corridor. `3k` checks each one's size. |
| `3g` | `restored` against the targets of 12 s. `met` for any time up to the deadline. | The corridor of 4 s. Power must have reached the band before the `met`. |
| `3h` | Only the start of a lapse. | `3j` adds a warning in each deadline, whenever a stream has its heartbeats. |
| `4f` | By epoch and kind. Any fault on the node excused. | Each repeat. Only a fault that keeps the node from the log excuses. |
| `stray` | One wind-down, 15 s after the last mishap. | Every wind-down. `links` loses the coordinator in three, and has mishaps in a fourth. |
| `figures`, `1a` to `1c` | Left out requested energy and carried epochs under a schedule. | Both are checked: `figures`, `requested` and `1h`. |
| `suspend`, `retire` | 40 s. | 5 s, unless a fault is near. |

**Eased for a documented change.**

- A node that is behind warns under epoch 0, which counts in `3h`, and has no row in the record.
- After a restart of all, the condition may be `unconfirmed`. No coordinator says `short` within 15 s of its start.
- An earlier release's `backup` and `export` may refuse a later format, if they say so.
- A row may hold an open record that its unit had reported before it tripped.
- A new shard may carry an epoch on.

**Test.** Every check must fail on a doctored copy of the history that it passed.

**Left as it was.** `4f` excuses a node that was cut off or stopped, since one that never returns can log nothing. `3h` excuses the time for which no stream can be heard.

**Cost.** None to the product.
