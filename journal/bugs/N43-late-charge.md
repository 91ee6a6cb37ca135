# N43: A late charge reading overruled the reckoning

Found by: a tester of the verdicts of 0.6.0.

**Showed.** With charge and limits 40 s late, 120 kW were usable of a true 66 to 78, and batteries that kept 30% for backup were taken to 26.8%.

**Cause.** Each step of one point passed for a confirmed jump, so the reckoning was dropped however far off the reading was.

**Fix.** `Charge` keeps how far readings have crept from the reckoning, up to what the charge has moved in about a quarter of an hour. That is not offered, and the limits count as old.
Refusing such readings was not chosen: a wrong capacity would then shut them out for good.

**Cost.** A unit that is larger than it is enrolled looks the same, and offers some points less while it works.

**Test.** `ChargeTest.aReadingThatComesLateDoesNotSpendTheBackup`.
