# N171: A silent unit's hold the other way made a `short` false

Found by: the node world, seed 910019 on d09c1768.

**Showed.** A target of 28.8 kW was `short` by at least 8.8 kW. Three units of 10 kW reached it in time.

**Cause.** One of them had fallen silent while it charged at 10 kW. The most that the units' limits allow was the sum of the answering units' power, what silent ones hold, and what those could give. So that unit counted as -10 and +10 kW at once. It came back, and gave +10.

**Wrong guess.** That the checker had missed a unit which the desk moved into the pool 0.7 s later. That unit gave nothing until 19 s after.

**Rule.** What units out of reach could add includes dropping what they hold the other way.

**Cost.** Such a target gets an `unconfirmed` alarm, and its `short` once readings rule it out.

**Test.** `OpposedHoldTest`, which had a `short` of at least 9 kW.

## The alarm with two ids

Seed 910033 was the checker's fault. Ids rise, so after a clock that was 16 hours ahead each new episode had the last id plus one. The checker took ids for start times, and so two episodes that began 11.6 s apart for one. It now compares their starts.

## Two seeds that no longer replay

Seeds 500003 and 2000000058 once had false bounds too. Both pass on d09c1768, and on the commits that first wrote of them, so the code that they ran on is lost. They are not traced. The first may have been this bug. The second had too small a lack, and so was not.
