# How long a silence stays in doubt

A trip of random units looks like a failed link, so 0.3.0 waited out the holds and stayed 4.2 s outside the corridor. These are 8 seeds of 1,500 units in the lab (4ca30289, with its switches).
`loss-trips` has six trips. `loss-trips-and-silences` has three of each, mixed.

| design | trips: delivered, longest outside | mixed: delivered, overshoot | commands/unit/s on trips |
| --- | --- | --- | --- |
| wait for the holds | 84.9%, 4.1 s | 89.7%, 0% | 0.51 |
| large units renewed every second | 84.6%, 4.1 s | 90.0%, 0% | 0.52 |
| all renewed every second after a trip | 86.3%, 3.7 s | 90.4%, 0% | 0.78 |
| aim 0.6 of a band high and not 0.3 | 85.3%, 4.1 s | 90.2%, 0% | 0.51 |
| presume a trip after any trip | 90.4%, 1.5 s | 86.2%, 13.7% | 0.52 |

The guess was that holds for each unit would do most. They cannot: every hold keeps 1.5 s for a failover, and a substitute needs 0.6 s more, so even a cycle of nothing leaves over 2 s. A keep-alive has the same floor, since its timeout must also
outlast a failover. It [saves rows](keep-alive.md) and no time.

What helps is evidence. A unit that tripped comes back with a new boot id, so the pool learns what its last incident was. A right presumption saves about one target, and a wrong one costs about two and
delivers double. So one trip only shortens the holds and raises the aim, and a trip is presumed after two in a row (68c05385). On fresh seeds that gave 90.3% on trips against 85.6% for 0.3.0, and 88.2% on the mixed family against 90.1%.
The first trip of a pool is covered as late as ever, and a silence that follows two trips overshoots.

## Leaning toward a trip

While a silence is in doubt, the aim leans toward covering it. Traces showed that power hardly followed: the near edge of the corridor stayed where it was, so only the weak price on distance from the aim pressed. And
with many bands in doubt no power suits both cases, so the lean only added to the forecast's error. Now the whole corridor leans, and only once under four bands are in doubt (ae67a593).

| lean before any trip, and after one | two trips of 3.5 and 5%: misses of 264 | silences and one-way links: misses of 750 | 78% unheard: longest outside |
| --- | --- | --- | --- |
| 0.3 and 0.65, as it was | 34 | 0 | 1.5 s |
| 0.6 and 0.75 | 31 | 3 | 1.0 s |

That is a draw, so the first was set halfway, to 0.45. A pool's first two trips still keep it outside for 2.7 to 3.3 s if they are over about 5%. The holds of silent units end 1.5 to 3.5 s after the trip, and a unit that had only lost its link would
need another second to stop. Anything sooner is a presumption.

Later traces showed that power reached only a third of the lean as the doubt ran out. The trim learned it as an error, and steering's slack of 0.3 of a band took the rest. For ten minutes after any trip, both now give way.
On seeds 501 to 510 that takes `loss-of-makers` from 80.3 to 81.6%. Leaning by the whole doubt, or by 0.85 of a band, gained no more.
It is kept to pools with prompt meters. On `real-trips` it gained two points of delivery, but none of those targets could be proved, and the share that is `met` fell by three.

## Long holds where nothing can cover

A short hold serves to bring substitutes in. If the rest of the pool could never carry a maker's load, it only begins the shortfall sooner. Percent delivered, one seed each, compared within a column:

| a maker is renewed less often | real `tight-outage` | real `quick-makers` | ideal `tight-outage` | a tight pool: a maker silent for 5 s, then 10% silent, then 10% tripped |
| --- | --- | --- | --- | --- |
| never | 84.6 | 96.9 | 84.3 | 91.9 |
| every 3.5 or 6.5 s, if it cannot be covered within 1.7 or 3 s | 88.2 | 95.8 | | |
| **every 6.5 s, if it cannot be covered within 4 s** (e22b57db) | | | 87.1 | 92.6 |

The guess was that a gentler ramp would also help slow substitutes. It did not: the gain is all in pools that end up short, so the simpler rule was kept. It needs a steady target, or long holds would work against a reversal.
A trip in such a pool stays in doubt longer (5.2 s outside against 4.2 s), but only for that maker's part.
