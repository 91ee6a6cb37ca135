# I41: A setpoint that its master had replaced took effect 20 s late (fixed)

Found by: a tester of the clients and connectors, on real processes.

**Showed.** A node was cut off just as it passed on 100 kW. The master then sent 0 kW, and stopped data transfer. When the cut healed, the pool went to 100 kW. Its deadline was five minutes.

**Cause.** A setpoint in doubt asks for its fate by being offered again. That is a full offer for as long as it is young enough.

**Fix.** Once it is withdrawn, it asks with the age of its deadline, at which no coordinator takes it anew. If the log lacks it, it ends with no confirmation, since an earlier try may still be on its way.

**Test.** `SetpointTest.oneThatWasLostUnseenIsNotOfferedAnewOnceItsMasterHasLeft`.
