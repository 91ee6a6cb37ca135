# M51: The load of an inverter out of reach was in no bound

Found by: looking for the mistake of [M50](M50-power-that-no-command-explains.md) elsewhere.

**Showed.** A fifth of the inverters went on as they were for 100 s, while their agents could not reach them. The pool's energy was up to 11% off, with bounds 0.6% apart.

**Cause.** The agent ended the record with the hold, though its release had failed.

**Fix.** While it can read neither counter nor power, it adds the last setpoint that it could write to its doubt. A statement lays the doubt of a record that follows a gap into that gap.
A tester of this fix found two holes, which are closed. An agent that had no link either made no report, and so never saw that it could not read (`alsoIfTheirAgentsHaveNoLink`). And the SunSpec agent doubted only 10 s of a setpoint that a broken timer had let stand (`SetpointEndsTest.whatItGaveMeanwhileIsInDoubt`). It did not even notice that timer, if its release got through before its next poll.

**Long outages.** The load was still outside the bounds if the agent restarted, past midnight, until the unit was back, and for owners and the series after ten minutes.
A record now says if its release failed, and each seal carries that load on until a later record ends it. The same holds for a unit with a `revert_ms` whose agent may have died. See [the rule](../decisions/uncounted-energy.md).

**Cost.** The figure is as it was, and its bounds are narrower.

**Test.** `UncountedEnergyTest`, `CountedEnergyTest.whatInvertersGoOnGivingOutOfReachLiesWithinTheBounds`, and `BoundsTest.andInThoseOfItsOwner`.
