# M2b: A watt-hour beyond the ratings was paid for each record and each fall

Found by: a developer, while fixing or checking related bugs.

**Showed.** A unit of 500 W that claimed it every second was paid up to six times the limit of its ratings.

**Cause.** The limit allows for the last digit of a counter, and did so for every record anew. A modelled fall was not held to it at all.

**Fix.** `Allowance` keeps one running limit for a unit. Time adds to it, every record and fall is taken off, and only one digit carries over.

**Test.** `NoCounterPaysBeyondTheRatingsTest`. `NoEnergyIsInventedTest` allowed a digit for each record, and now allows one.

**Cost.** A unit of under 1.5 kW each way whose counter steps up and back within a second may have the second step cut.
