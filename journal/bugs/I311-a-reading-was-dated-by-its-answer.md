# I311: A reading was dated by its answer

Found by: the sweep of 0.8.0, by reading.

**Showed.** Behind an answer of 2 s, `meter_age_ms` was 2 s too low. No false `met` was seen.

**Cause.** The agent dated a value by when it got it.

**Fix.** `Agent.watchMeter` takes the time of the request.

**Test.** `GatewayTest.aReadingIsDatedByItsRequest`.

**Cost.** Readings are older by the API's answer time, so they prove a target that much later.
