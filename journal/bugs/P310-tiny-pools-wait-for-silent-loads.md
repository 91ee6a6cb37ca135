# P310: Tiny pools miss more targets in a maker's outage (open)

Found by: `CrowdedOutageTest`, after the fix of [P307](P307-one-unit-of-a-tiny-pool.md).

**Showed.** 100 small pools miss 103 targets in an outage, where the test allows under 90.

**Cause.** Under the hard bound, substitutes in a pool of up to 60 units wait until each silent load has surely ended. The fix stays, since the bound comes before delivery.

**Left to try.** A smaller size than 60, or the bound only while one single unit out of reach carries 3%. The two real pools that passed the bound had about 12 and 30 units.

**Test.** `CrowdedOutageTest.substitutesArriveAsTheHoldsEnd`, marked. Its check of unasked power is now `andBringNoUnaskedPower`.
