# S8: Behind `tidewell sunspec`, a frozen power register proved targets and was paid

Found by: a tester of the connectors.

**Showed.** The battery stopped, and `W` kept its last value. All 23 later targets were `met`, with no notice, and 40 Wh were paid for 7.

**Cause.** The agent sums its records from that register. They agreed with the repeated value, and the pool took them for an energy counter's word: [N7](N7-frozen-coarse-meter.md) again. Nor did the agent ever doubt the value.

**Fix.** A report says `records_from_readings`, and the pool takes such records neither as proof nor as a sign of life. That alone would make every quiet register a stuck one.
So `MeterProbe` asks the battery for a little less whenever the value stands still, until it moves. A register that does not answer is frozen, and its power is unknown.

**Tests.** `StillRegisterTest`, and `ProofTest.norByThoseOfAUnitThatHasNoEnergyCounter`.

| rejected | why |
| --- | --- |
| Marking every record `bridged` | A statement would model all their falls, a quiet register would prove nothing, and a frozen one would still be paid. |
| The inverter's own energy counter, or its voltage, as a sign of life | The counter is optional, and has the sun in it. A voltage can move beside a frozen power. |

Nor does the agent sum the readings a second time where that total stands still, which had claimed power that no setpoint explains (`TrueDeliveryTest.norIsOneFarBeyondTheSetpoint`).

**A bug of this fix.** On a fine and quiet register the nudges looked like noise, and the pool then called it `meter_stuck` between two of them. For such units it now waits 5 s (`MeterRegisterTest.aQuietMeterThatIsNudged*`).

**Another**, found by a tester of this fix: a battery that got full or empty under a setpoint answered no nudge, was taken for frozen, and then took no setpoint that could have moved it.
A reading near zero is now never frozen (`aBatteryThatHasRunEmptyStillCharges`). A register that froze just before a rest is [S8b](S8b-frozen-baseline.md). A register that freezes near zero proves nothing, but its distance from the baseline is claimed until the pool takes its load off.

**Paid until it was known.** That took 12 s. `Stillness` now ends the claims after 3 s on a register that has shown noise under load (`aFreezeOfANoisyOne*`).
It first went by how long any register had stood, at rest too. A tester of that found sound ones unpaid, again and again, under a setpoint that moved by less than their step (`aSoundOneThatStandsUnderAMovingSetpointIsPaid`).

**Left.** Until then a sound register shows the same, and for all 12 s if it has no noise (`aFreezeIsNotPaidAtAll`, expected to fail).
Holding that energy back until the value moves would put it into a later record, often beyond the unit's rating. A hybrid's power is made of two registers, and one that freezes alone is not found out while the other moves (`HybridTest.aFrozenAcRegisterIsFoundOut`, expected to fail, and not tried).
An agent or a node of 0.4.0 has the old fault.

**Cost.** The load of a frozen unit is taken off after 5 s at the soonest. A register whose steps are wider than the pool's band proves no steady target. Where a register has no noise, the battery gives 0.5% of its rating less for up to half of the time, and 4% less if the register is coarse. Each nudge is four writes, and can make the revert timer end up to a second after the hold. A sound and noisy register that stands longer than it ever has loses the difference, once.

**Since 0.5.0.** What this page leaves open is [mended, stated as doubt or a stated limit](../decisions/second-source.md).
