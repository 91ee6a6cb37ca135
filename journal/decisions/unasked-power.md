# A unit may give more than it was told

Proof, estimate and simulator all took it that a unit gives at most its setpoint, and nothing without one. N40, N41 and N42 came of that.

**Rule.** Only a reading, a stated stop or a stated timer shows that a load has ended. No reading is replaced by zero. One that is set aside widens the proof, and the pool is off track if it would miss with it.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| A reading that no command explains | Alarm, and do not steer by it. | Making up for it: a wrong meter would then move real power. |
| A unit that falls silent | Its agent ends the hold, as the protocol demands. What it already gave unasked lasts. | Keeping every silent load: no target would be met through a maker's outage. |
| A frozen meter | As a missing one, since a cloud that has lost an inverter repeats its last values. | Trusting the hold. It is cheaper, and is N40 again. |
| Two strays of opposite sign | Summed apart. | One signed sum, beside that of silent units: either may have ended, so they do not cancel. |
| A unit that a successor never reads | The log's bounds, or the checkpoint's if it was set aside within 30 s. Otherwise its nameplate, if it ever had a command. | Always the nameplate: each failover would cost a pool with a few dead inverters all its proofs. |
| Readings at rest | Summed for the pool, and tested against the sum's noise. | See below. |

**What failed.**

- Each idle reading as any other, with its variance. A real pool of 200 units has noise of half a band near zero, and 49 of its 50 targets got a notice.
- Counting a unit's last draw as soon as it is told zero. Its readings then count the draw a second time, and more targets went unmet.
- Leading a unit along its response between two readings that no order explains. Seed 24 of a first seeded world had a false `met` by it.
- Taking a reading of just 0 at its word while others show a draw. Meters with steps of 50 to 200 W hid a draw of 0.5%, with 21 false `met` in 24 runs.

**Cost.** Frozen meters cost [false alarms and proofs](../bugs/N74-frozen-meters-cost-proofs.md).
An agent avoids that with `ends_holds`. Steering does not foresee that a load ends a draw, so with 3% on every unit most targets near zero are missed, with an alarm.
A site whose last report before a blackout has no reading keeps its load in doubt until it is back or retired. An inverter that was switched off while no node ran is in doubt by its nameplate.
Either can hold a small pool in alarm. A suspension does not end that, since it stops no inverter.
Each unit takes about 100 more bytes. Checkpoints have version 2.
