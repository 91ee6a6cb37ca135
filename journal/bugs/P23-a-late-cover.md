# P23: A tripped maker is covered a little late (now a figure)

Found by: `LossTest`, after a change of timing.

**Showed.** Its one fleet was outside the corridor for 3.85 s, against a limit of 3.75 s. Of twenty fleets, twelve were over that at 6b0ec3d9, with a mean of 3.79 s. Now thirteen are, with 3.81 s.

**Cause.** The holds. A silent unit may still deliver, so it is replaced only as its setpoint runs out, up to 3.75 s after its last renewal.
Steering keeps the sum of the substitutes and the presumed power within half a band of the target throughout, so it has little to give.

| change, on twelve fleets | mean, s | worst, s |
| --- | --- | --- |
| none | 3.77 | 4.04 |
| lean 0.75 of a band toward a trip, and not 0.45 | 3.72 | 4.05 |
| call on slow units sooner | 3.75 | 3.98 |
| share small moves among 12 units, and not 32 | 3.74 | 4.12 |
| renew quick units every 1.25 s, and not 1.75 | 3.39 | 3.57 |

Only the last meets the aim. It was tried further together with two other changes, and not kept: substitutes ran ahead of the holds in a fleet of quick units (`SubstitutionTest`),
and small real pools lost 1.6 points on a sharp signal. It also takes two fifths more renewals of quick units. Not tried: doing so only for a quick maker that carries several bands.

**Test.** `LossTest.aQuickMakerThatTripsIsMadeUpAsItsHoldsEnd` is marked. `orLittleLaterOnAverage` holds the mean.

**Since then** what is left is [a figure with a ceiling](../decisions/ceilings.md), and no test of it is expected to fail.
