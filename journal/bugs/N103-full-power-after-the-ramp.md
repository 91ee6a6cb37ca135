# N103: Units that went on after a ramp were told of late

Found by: a tester of the verdicts.

**Showed.** The operator fell silent, and units went on at 105 of its 120 kW. The first warning came 8.3 s after the ramp's end.

**Cause.** While a pool winds down, its corridor reaches from the last target to zero, so that slow units raise no alarm. That lasts until it is at rest, which is 8 to 31 s after the ramp.

**Fix.** From the ramp's end, power that lasts whatever the units are told is off track, if it is over 3% of what was sold. A reading that is on its way down does not count.

**Cost.** Units that cannot be read raise their alarm as much sooner. Less power than that is still told only at rest, and no reading counts before it has lasted 3.5 s.

**Test.** `WatchedAtRestTest.thoseThatStayNearTheLastTargetAreToldOfWithinADeadlineToo`.
