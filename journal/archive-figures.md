# The archive's figures

All were taken on a 32-core machine that other work kept at a load of 60 to 90, so times are pessimistic. The signal is PJM
RegD of 16 July 2020, with each pool 7,000 s further into it, and the fleet is the default one of 60,000 units.

## In virtual time

The real dispatcher, predictive planner (`a14a319`), physics and ledger ran for 61 minutes, with one maker silent for ten.
That gave **117 million rows, not the 500 million that were wanted**: making them took 22 minutes on up to 8 threads.
Segments are read one at a time, so bytes a row and scan rates should not depend on the total. Finding a segment does:
it reads the links from the head back, which was not timed on a long chain.

```sh
./tidewell generate RECIPE.yaml --out big     # units: 60000, duration_s: 3660, signal: FILE, signal_stagger_s: 7000
./tidewell test -DskipTests
java -XX:ActiveProcessorCount=8 -cp "cli/target/test-classes:cli/target/classes:$(cat cli/target/classpath)" \
    tidewell.cli.archive.ArchiveFigures big/scenario.yaml archive
```

| figure | wanted | measured |
| --- | --- | --- |
| bytes a row, whole files | 4, goal 3 | 2.67 (pools 2.43 to 2.78). zstd Parquet: 6.78 |
| one epoch of 12,331 units | 100 ms | median 44 ms; the worst of 21 was 215 ms |
| one unit's hour | 1 s | median 113 ms, worst 455 ms |
| pool statement, owners' statement | 10 million rows/s | 13.8 and 10.9 million, with 4 decoding threads |
| `verify` | 10 million rows/s | median 14.7 million with 8 threads; the worst of 3 was 9.0 |
| stated against true energy | 0.5% | within 0.14% for each of 12 pools, in each direction |

One thread decodes about 6 million rows a second on that machine, so the scan figures need several cores.

## On three real nodes

| figure | 700 s, with 9,000 units unheard for 600 s | 170 s, with a forced backlog |
| --- | --- | --- |
| delivery rate | 96.98%, with every miss in the first 40 s | 95.21%, with every miss in the first 20 s |
| misses during exports of up to 144 MB, epoch queries, or the return | none | none |
| one epoch over HTTP | median 131 ms, 90% within 340, worst 550 | |
| stated against true energy, up and down | -0.14% and -0.19% | -0.84% and -0.78% |
| bytes a row | 3.43 before the hold's model was mended; about 3.07 after, from recoding a sample | |

- **Energy misses 0.5% when many holds run out.** A record closes when its hold ends, and the battery's fall to zero after
  that is in no record. That is the likely cause, since both runs began with seconds of missed targets. In the long run 3 of the 22
  pool directions that had over 1 kWh missed, the worst by 2.3% of 84 kWh.
- **The planner leaves no large backlog.** Ten silent minutes left 6,565 records, because it stops commanding silent units.
  For the second run it was patched to command them in every revision. That left 1.26 million records on 5,104 units (246
  each, against the 300 on 9,000 that were wanted; the others refused the commands as late). The count of units with
  unstored records was back at its usual level 3 s after the return, and the checker found every record once.

## The market scores

`OutsideImplementationsTest` holds what two public implementations give for one made-up hour. The German channel's edges
and paid energy agree to the kilowatt-second, and the penalised lack within 5 kW s a quarter-hour. The PJM score agrees to
nine places. Two first differences were quirks of the outside code: it leaves its first second undefined, and it rounds
half-kilowatts by floating-point noise. Implementations of PJM's score differ in their windows; this one follows the one tested against.
