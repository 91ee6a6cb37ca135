# P3e: Agents that died while their shard was lost were delivered twice

Found by: reading, when [kept setpoints](../decisions/kept-setpoints.md) were built.

**Showed.** Two of five shards lose their majority, and half of all agents die half a second later, with inverters that keep a setpoint for 60 s. The pool gave 283 kW for a target of 240, with an alarm.

**Cause.** A lost shard counted with its holds, and with the kept loads of the units that were already silent in its last news.

**Fix.** Its news also has the load of the other units whose inverters keep a setpoint. As the holds run out, that load counts in their place, for the shard's longest such time.

**Cost.** If the agents live, the pool lacks that load for as long, or until the shard is back. A silent maker costs the same, for the same reason. Units with no such time cost nothing.

**Test.** `KeptSetpointsTest.agentsThatDieWhileTheirShardIsLostAreNotReplaced`, which fails without the fix.
