# The cluster runs a test, and the clock ends it

**Problem.** Units must pass an operator's test, in groups, while the rest of their pool goes on selling. They must come back even if the command is killed.

**Decision.** A test is part of the pool's settings: its units, its steps and its times. Each replica works out from the clock where it stands, so a failover, a restart and a restore need no code of their own.
To the pool's planner the units are retired meanwhile. A second planner of the same kind steers them, in the pool's own revisions, so the fence and the record are the same. Statements know a test's rows by the settings that they were made under.
The command only asks, waits, and judges the sealed series.

| option | why not |
| --- | --- |
| Move the group to a pool of its own | Each maker would have to start its agents for that pool, and back. |
| The command sends targets, and suspends the other units | The pool sells nothing for over two hours, and a killed command leaves them suspended. |
| Give each unit a fixed part of the power | It would test the batteries and not the dispatch. One dropout would fail it. |
| Judge the settled power | A record is a mean over up to 10 s, so a dip of 15% for 3 s would show as under 5%. Records only bridge breaks of up to 30 s. |
| Share the test between shards as a target is | A second set of grants and sums. Fixed parts cost the cover between shards. |

## What went wrong

| first | seen | now |
| --- | --- | --- |
| The second planner had the pool's band, which at zero is 0.3% of the test's power. | 16 real units at 44 kW held 36 kW against each other for ten minutes of a rest. One fell silent, and the test failed. | Its band is 2% of that power throughout. In three fleets the opposed load was under 13% of it by the fifth minute, and all passed. |
| The pool heard the units again while the test's last commands ran out. | On real processes an idle pool took their power for its own, and raised an alarm. | It hears them only once they are back. |
| A test made revisions in any log. | In 2 of 64 seeds of the node world, a lost pool's blank log got one, and refused its backup for good. | It makes none while the record refuses targets. |

**Cost.** With no test, a check for each report. During one, each replica has a second planner with a row for each slot up to the group's last.

**Not confirmed.** The search found the operators' page with 30 s and five minutes, and only the first pages of the PQ conditions and of PJM's Manual 12. [The docs](../../docs/operating/going-live.md#profiles) list what rests on less.
PJM's score cannot fail a dip of 15%, so its profile has a limit of our own besides. PJM's test signals are not ours to ship, so `--signal` reads one.
