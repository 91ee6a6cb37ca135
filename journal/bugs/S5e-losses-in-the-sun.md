# S5e: In the sun, a hybrid's losses were paid as delivery (partly open)

Found by: a tester of the connectors.

**Showed.** Under a steady sun, a sound hybrid with losses of 6 to 8% was paid 4 to 7% wrong. One of 30 kW was released again and again, and gave half of its energy.

**Cause.** The battery's part of the AC power was taken as the most that its DC power allowed. In the sun that is always a loss of 2%. The rest seemed to be a change of the sun, for which the baseline is taken anew.

**Fix.** `Losses` compares readings that are 3 s apart. Where the battery made a step of over 5% of its rating, the steps of AC and DC power give the loss, and the median of the last hundred counts.

**Test.** `HybridTest.itsLossesAreNoDeliveryAndNoChangeOfTheSun`.

**A bug of this fix**, found by a tester of it: at night a share that was learned at another power overruled an exact AC meter, and paid up to 5.5% too little. It now counts only while the AC power exceeds the DC power (`atNightItsAcPowerCounts*`).

**A bug of that**, found by another tester: a sun that gives less than the losses was taken for night, and paid 3 to 4% off. A PV port's power now shows it too (`soTheyAreInASunThatGivesLessThanThey`).

With model 802 alone such a sun was still missed, for 3 to 14%. It showed at a low power and not at a high one, so baseline and load were split by different rules, and the sun passed for delivery.
Both are now split anew with each reading, by one rule: the learned share, but with no more sun than twice what either has shown (`alsoWithNoPortThatShowsTheSun`, `whateverTheBatteryDoesForItsHouse`). A sun that neither shows is in both, and cancels.

**Left.** In the sun one share stands for all powers and both directions. A unit that has made no such step since its agent started still assumes 2% (`andIfItHasMadeOnlySmallSteps`, expected to fail).
The loss in a smaller step is under 0.3% of the rating, which is about the registers' noise.

**Cost.** None.

**Since 0.5.0.** What this page leaves open is [mended, stated as doubt or a stated limit](../decisions/second-source.md).
