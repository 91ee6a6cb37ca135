# I318: Energy after a gateway unit's last record is outside the bounds

Found by: a tester of 0.8.0.

**Showed.** A battery misses its release, and its unit then leaves the table or gets no further command. What it gives until its timer is in no record. This was found by reading, and shown in virtual time.

**Cause.** A record is closed when its hold ends, before anything shows whether the release has landed. Later doubt travels with the next record, and only a command opens one.

**Fix.** **Open.** Flagging every record as unreleased would put a whole timer in doubt after each load. A record that the unit opens by itself needs a change of the unit protocol.

**Test.** `PossibleLoadTest.whatItGivesAfterItsUnitsLastRecordIsInDoubtToo`, marked as expected to fail.

**Cost.** None yet.
