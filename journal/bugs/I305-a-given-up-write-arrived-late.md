# I305: A setpoint that was given up arrived after its release

Found by: the sweep of 0.8.0.

**Showed.** After 15 s of lost packets, the release came at 19 s and the old setpoint at 27 s. Up to 39 kW then flowed unseen, 5 of 5.

**Cause.** The JDK's client closes a cancelled connection in order, so the system goes on sending. It has no way to set `SO_LINGER`.

**Fix.** Apache's HttpClient, with `SO_LINGER` at 0 on every socket, so that a kill resets them too. A load that had no answer also keeps its battery in doubt for 30 s more.

**Test.** `GivenUpRequestTest.itsConnectionIsReset`.

**Cost.** Three more jars, of 2 MB.
