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
outlast a failover. It would save rows and no time, so it was not built.

What helps is evidence. A unit that tripped comes back with a new boot id, so the pool learns what its last incident was. A right presumption saves about one target, and a wrong one costs about two and
delivers double. So one trip only shortens the holds and raises the aim, and a trip is presumed after two in a row (68c05385). On fresh seeds that gave 90.3% on trips against 85.6% for 0.3.0, and 88.2% on the mixed family against 90.1%.
The first trip of a pool is covered as late as ever, and a silence that follows two trips overshoots.
