# I317: A restart of the gateway in an outage hid energy from the bounds

Found by: a tester of 0.8.0.

**Showed.** The API failed from the first release on, and the gateway was down for 100 s. True energy was 1.08 kWh, and the upper bound 0.35.

**Cause.** A new process counted what an unread battery may give only from its own start. And a silent unit's count was never noted in the journal.

**Fix.** The journal has the time of its last write. A start puts the time since then in doubt, up to the timer, unless a reading had shown the release. A silent unit notes what it has counted.

**Test.** `PossibleLoadTest.whatABatteryMayHaveGivenWhileTheGatewayWasDownIsInItsRecords` and `aStopThatSawItsReleasePutsNoEnergyInDoubt`.

**Cost.** After a kill under load the pool also reckons with that time, so the upper bound has it twice. A slow cloud's stop does not wait for a reading, so its time down is in doubt too, up to the timer.
