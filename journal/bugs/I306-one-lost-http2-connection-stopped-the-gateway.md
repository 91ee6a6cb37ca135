# I306: One lost HTTP/2 connection stopped the gateway

Found by: the sweep of 0.8.0.

**Showed.** With the connection lost and no reset, there was no request in 160 s, and 40 kW went on, 2 of 2.

**Cause.** A timeout cancelled only its stream, and all later requests went down the same connection.

**Fix.** Each request in flight has a connection to itself. A timeout resets its connection, and drops the idle ones.

**Test.** `GivenUpRequestTest.soItIsWithHttp2AndTheNextRequestHasANewOne` and `theConnectionsThatStoodIdle...`.

**Cost.** Up to `requests_at_once` connections, where HTTP/2 had one.
