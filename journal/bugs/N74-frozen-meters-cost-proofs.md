# N74: A few frozen meters cost a pool a third of its proofs

Found by: the gate's `bad-instruments`, after the fix of N40.

**Showed.** With 5% of the meters frozen for a minute, false alarms rose from 0 to 17% of the targets, and `met` fell from 99 to 70%.

**Cause.** Only the frozen meter itself could show that a unit's last load had ended, though its energy counter went on working.

**Fix.** A counter that has twice crept under a setpoint of zero, by no more than noise, shows that end. One that stands quite still may be frozen too, and shows nothing.
Such a unit is sent zeros for up to 15 s, so that it has an open record. False alarms are now 1.8%, and `met` 95%.

**Not chosen.** Taking any live counter for a sign that the agent will end the hold. A cloud may sum its counter from the frozen value.

**Cost.** Up to ten more commands for each meter that freezes. The seconds until the counter shows rest stay in doubt, and a counter of whole Wh never does.

**Tests.** `UnaskedPowerTest.aLiveCounterShowsTheEndOfALoadBehindAFrozenMeter`, `CounterTest.onlyOneThatStillMovesShowsTheEndOfALoad`.
