# P305: Load whose holds had run out went to quick units, while slow ones still gave it

Found by: a run of `thousand-pools` with P300 and P301 mended.

**Showed.** After a failover that left 3 to 4 s between two revisions, small pools dipped, and then gave up to 6.6% unasked. Their setpoints summed to less than the target. One unit went from 35 to 79 kW in the successor's first revision.
In the lab, a standstill of 1.5 to 4 s gave up to 13.6% in pools of 70 units.

**Cause.** A load whose hold has ended is in no sum of setpoints, so steering filled the dip that it foresaw with quick units. The slow ones had hardly begun to fall, and inverters that were started again swung past their setpoints.

**Fix.** A small pool keeps [the hard bound](../decisions/power-if-heard.md) for 3 s after holds have run out. Its rises then leave room for each load that has just ended, and for the swing of each that has just begun.

**Test.** `LapsedHoldsTest`. Its worst run had 3.2%, and has 1.5%.

**Cost.** 2 points of delivery in that test, and 5 if the nodes are starved too.
