# S6: An orderly stop of `tidewell sunspec` lost the open record

Found by: the outside review of 0.4.0.

**Showed.** Each SIGTERM lost up to 10 s of delivery.

**Cause.** `Site.close` steered the inverter to zero behind the agent's back.

**Fix.** `Agent.stop` ends the hold now, by the usual path, and refuses commands from then on. Both agents then go on for up to 3 s while a release is in doubt or a record is neither saved nor receipted. The example no longer raises an exception from its signal handler, which could strike between a write and its record.

**Test.** `SetpointEndsTest.anOrderlyStop*` and `aStopJustAfterAFailedPoll*`.

**Cost.** None.
