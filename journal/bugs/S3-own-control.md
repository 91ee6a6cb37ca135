# S3: An inverter that was back under its own control was billed

Found by: the outside review of 0.4.0.

**Showed.** With `WSetEna` at 0, what the battery gave its house was reported and paid as delivery. After a refused release the baseline stayed frozen for good, and the release was written 50 times a second.

**Cause.** The agent went by the answers to its writes, and never read `WSetEna`.

**Fix.** Model 704 is read at each look. An inverter that does not follow delivers only what is still fading. One that drops a setpoint, or has not taken it up in a second, is withdrawn until its baseline has been taken anew, since its house may be why it left. A release is done once the register reads 0, and is otherwise repeated four times a second.

**Test.** `TrueDeliveryTest.anInverterThat*`, `aRefusedRelease*` and `theHouseIsNotTakenForAFadingSetpoint`.

**Cost.** 30 reads a second for 20. A dropped setpoint takes the unit out for 7 s.
