# S9: `tidewell sunspec`, paused past a hold, made an impossible record

Found by: a tester of the connectors.

**Showed.** After a pause of 12 s, a record had 14 s in force for a hold of 10 s, though the inverter's timer had ended the setpoint in time. It was called impossible, so nothing of it was paid, and a sound unit was named in the status.

**Cause.** The agent ended a record when it next ran.

**Fix.** If the inverter has a timer, and the agent has not counted for 0.9 s and finds the hold over, the record and its notes end with the hold. Of what the counter moved meanwhile, the record gets its part by time, or as much as its setpoint explains. The rest is the fall.

**Tests.** `AgentCountersTest.aPausePastTheHoldDoesNotLengthenTheRecord` and `TrueDeliveryTest.theRecordOfAPausedAgentEndsWithItsHold`.

**Tried.** The same for every inverter, and for the example agent. With no timer the setpoint truly outlasts its hold, and the long record is what shows that, to the status and to `conformance`. Such a record stays unpaid.

**Cost.** None. `tidewell sunspec` claims only the first second of a pause, since it has no counter.
