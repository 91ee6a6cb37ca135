# I314: Huawei's dongle was never reached

Found by: the sweep of 0.8.0.

**Showed.** Against a server that drops requests in the first second of a connection, the probe timed out 6 of 6 times.

**Cause.** The first request left at once, and each timeout closed the connection.

**Fix.** A profile can state `connect_pause_ms`, and Huawei's has 1,000.

**Test.** `ModbusTcpTest.nothingIsSentInTheFirstSecondOfAConnectionToHuaweisDongle`.

**Cost.** After a lost connection, a Huawei's release comes a second later. Its sites must be probed again.
