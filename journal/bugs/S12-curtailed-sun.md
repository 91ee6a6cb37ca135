# S12: A battery that traded places with the sun got `met` and full pay

Found by: a tester of the site agents.

**Showed.** With a real agent and node, and a modelled hybrid. Its sun was clipped, or held at a limit on feeding in. The AC power never moved, yet 11 of 13 targets were `met`, and 14.4 Wh were billed for a true 0.

**Cause.** Delivery was the battery's DC power less losses, whatever the AC register showed.

**Fix.** `Curtailment` compares the sun with that of the last rest. What moved against the load is doubt, and is not claimed if it came with a step of the battery.
A sun that rises under a discharge may reach a ceiling unseen, so all of that load is doubt. Either brings a rest. A rest at which the sun comes back gives the ceiling, which the offers then keep to, and puts what was claimed in doubt.

**Tried.** Leaving out of the claim all that the sun moved against the load: each cloud then cost pay. Resting whether or not the AC register had moved: a frozen one passed for a ceiling.
Believing one such rest: a tester of the fix showed that a cloud of 4 s then stopped a unit for five minutes. A ceiling now needs two loads in a row whose AC power got no further.

**Cost.** A hybrid that does not follow its house rests for 7 s whenever its sun moves 300 W against its load, or rises by 2% of its rating under a discharge. In the sun it offers 2% of its rating less.

**Test.** `CurtailedSunTest`.
