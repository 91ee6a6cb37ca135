# M51: The load of an inverter out of reach was in no bound (partly open)

Found by: looking for the mistake of [M50](M50-power-that-no-command-explains.md) elsewhere.

**Showed.** A fifth of the inverters went on as they were for 100 s, while their agents could not reach them. The pool's energy was up to 11% off, with bounds 0.6% apart.

**Cause.** The agent ended the record with the hold, though its release had failed.

**Fix.** While it can read neither counter nor power, it adds the last setpoint that it could write to its doubt. A statement lays the doubt of a record that follows a gap into that gap.
A tester of this fix found two holes, which are closed. An agent that had no link either made no report, and so never saw that it could not read (`alsoIfTheirAgentsHaveNoLink`). And the SunSpec agent doubted only 10 s of a setpoint that a broken timer had let stand (`SetpointEndsTest.whatItGaveMeanwhileIsInDoubt`). It did not even notice that timer, if its release got through before its next poll.

**Cost.** The figure is as it was. In those runs its bounds are 7 to 44% apart.

**Open.** An agent that restarts meanwhile forgets the load. Owners' accounts and a series are closed quarter-hour by quarter-hour, so an outage of over ten minutes is not in their bounds. A pool's statement has it only once a record of that day follows. Reading such doubts ahead, as `LaterDoubts` does, was not tried.

**Test.** `CountedEnergyTest.whatInvertersGoOnGivingOutOfReachLiesWithinTheBounds`, and `BoundsTest.aLoadThatGoesOnForLongIsInTheBoundsOfEachQuarterHour`. The one after that is expected to fail.
