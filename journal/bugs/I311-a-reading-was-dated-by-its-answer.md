# I311: A reading was dated by its answer

Found by: the sweep of 0.8.0, by reading.

**Showed.** A reading whose answer took 2.5 s, where the others took 0.1 s, was stated as at most 0.5 s old. No false `met` was seen.

**Cause.** The agent dated a value by when it got it, with the usual time between two values as its span.

**Fix.** The span of a value reaches back to its request. The first try moved `meter_age_ms` back instead. That broke the rule `meter-age` in `ConformanceTest`, by which no value is first seen before a report that had the one before it.

**Test.** `GatewayTest.aReadingIsDatedByItsRequest`.

**Cost.** A late answer proves a target that much later.
