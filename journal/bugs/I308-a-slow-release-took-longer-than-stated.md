# I308: A slow cloud's `command_delay_ms` was a whole write too short

Found by: the sweep of 0.8.0.

**Showed.** With `write_delay_ms: 30000` and reordered writes, 20 kW flowed for 57 s after a stop, where the units stated 31 s.

**Cause.** The repeat of an overtaken write leaves after `write_delay_ms`, and takes as long again.

**Fix.** The units state twice `write_delay_ms` and half a second. Holding the second write back would take as long.

**Test.** `PossibleLoadTest.aReleaseThatASlowApiReordersLandsWithinTheStatedDelay`.

**Cost.** A cloud of 60 s states 120.5 s in place of 61, and the pool plans with that. Quick clouds state what they did.
