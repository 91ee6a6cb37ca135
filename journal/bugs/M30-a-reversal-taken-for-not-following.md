# M30: A reversal was taken for a unit that does not follow

Found by: a tester of power, who traced why a fix of [P1](P1-substitute-wave.md) had moved stated energy.

**Showed.** With flapping links and no counters, stated energy was up to 1.35% off the truth, and 1.79% with that fix.

**Cause.** The pool's largest unit had a record of 4 s that went from -133 to +154 kW, with a mean of -12. `ResponseFit` takes under a tenth of the setpoint for 3 s as "does not follow", and fitted that record with a setpoint of zero.
The unit's lag came out a third too short, with no ramp. So each fall that was modelled for it was too small.

**Fix.** A record that follows power the other way says nothing by a small mean. Of 40 phases of the flapping, none is now over 1% off, where 5 were. The worst of them is 0.92%, and that of 20 seeds 0.65%.

**Cost.** A statement that is made anew of such a day can differ from the former by about 1%. A unit that stops following at a reversal is seen one record later.

**Tests.** `aReversalIsNotTakenForAUnitThatDoesNotFollow` and `flappingLinksLeavePayWithinAPercentOfTheTruthOnManySeeds` in `StatedEnergyThroughFaultsTest`.
