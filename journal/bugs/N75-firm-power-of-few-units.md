# N75: Firm power was too high in pools of few or large units

Found by: a tester of the verdicts of 0.6.0, by reading.

**Showed.** A unit of 200 kW with a chance of 1% to drop out lowered firm power by 63 kW. Firm power promises 99.9%, so all of it must go. Of 30 equal units two were written off, though three drop out three times in a thousand.

**Cause.** `Reserve` took the loss for normal. A sum of few rare losses has a far longer tail.

**Fix.** It allows for the skew too. If writing the largest unit off leaves more, that counts.

**Cost.** Firm, lasting and sellable power fall by up to 1.4 times the largest unit. That can be one unit more than an exact sum would take.

**Test.** `ReserveTest.aFewLargeUnitsDropOutWhole`.
