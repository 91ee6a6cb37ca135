# S5: The house, the sun, a fading setpoint and a wrong sign were billed as delivery

Found by: the outside review of 0.4.0.

**Showed.** 34 Wh were billed for 3.3 when the house drew more during an activation. The sun, a setpoint still fading at a restart, and readings of the wrong sign were billed too.

**Cause.** Model 701 was taken for the battery, and the baseline was held without limit.

**Fix.** `BatteryMeter` reads the battery's own power from model 714 or 802, and refuses a hybrid that has neither. Every start waits for the settling time. Power that no recent setpoint explains is reported, so that the pool names the meter, and is not claimed. The baseline is taken anew after 150 to 300 s.

**Test.** `TrueDeliveryTest`.

**Open.** The house. While the inverter is steered, none of its registers shows what it would have done, so two houses that differ give the same readings. Only a meter at the house could tell them apart. The error now lasts at most five minutes. `whatTheHouseWouldHaveDrawnMeanwhileIsNoDelivery` is expected to fail. A hybrid with neither model 714 nor 802 cannot be told from a plain battery either.

That is impossible only with the models that the agent reads. A site's own meter would show the house, and a guess that the inverter follows it would then mend the commonest case. That was not built.
It stays a guess, since an inverter's own control also follows tariffs and charge. A shorter baseline age trades the error for time withdrawn.

**A false `met`.** The reports have the same error. In the review's scene of an inverter that leaves remote control, the house also draws 2 kW more, and the inverter follows for up to 2 s longer. One run had a target `met` in that time.
It did not recur in 19 runs. With the inverter following for a second more, it did in 3 of 12, each on readings from before it left. A twin whose house changed only then got the same `met` from the same registers, rightly.
`aHouseThatDrawsMoreShowsInNoReport*` shows that the reports are equal, and are zero at the first look after it has left. `whatTheHouseWouldHaveDrawnMeanwhileIsNotReported` is expected to fail.

**Cost.** A unit that is steered without pause is withdrawn for 2 to 5% of the time. In the sun the battery's AC power rests on [learned losses](S5e-losses-in-the-sun.md).

**Since 0.5.0.** What this page leaves open is [mended, stated as doubt or a stated limit](../decisions/second-source.md).
