# The archive's figures

All were taken on a 32-core machine that other work kept busy. Timed runs had 8 vCPU to themselves. The signal is PJM RegD of
16 July 2020, with each pool further into it than the last.

## 515 million rows in virtual time

The real dispatcher, planner, physics and ledger ran for 4 h 40 min, with one maker silent for ten minutes. The default fleet of
60,000 units (`0bfb345`) gave 488 million rows in 66 minutes on up to 5 threads. That was short, so the two smallest pools of a
fleet of 80,000 in 14 pools (`f1a49b0`) were added. The first twelve were then recoded with version 2 of the
[row coding](row-coding.md), and every hash held. Segments had about 600,000 rows at most, twice today's size.

```sh
./tidewell generate RECIPE.yaml --out big     # units: 60000, duration_s: 16800, signal: FILE, signal_stagger_s: 6000
./tidewell test -DskipTests
java -XX:ActiveProcessorCount=8 -cp "cli/target/test-classes:cli/target/classes:$(cat cli/target/classpath)" \
    tidewell.cli.archive.ArchiveFigures big/scenario.yaml archive
```

| figure, at `f1a49b0` | wanted | measured |
| --- | --- | --- |
| bytes a row, whole files | 4, goal 3 | 2.39 (pools 2.25 to 2.52). Version 1 of the coding: 3.20. zstd Parquet: 6.26 |
| one epoch of 12,331 units, 101 queries | 100 ms | median 40 ms, 90% within 45, worst 205 |
| one unit's hour, 101 queries | 1 s | median 101 ms, worst 116 |
| pool statements, all rows | 10 million rows/s | 20.2 million; worst pool 17.2 |
| owners' statements, all rows | 10 million rows/s | 15.6 million; worst pool 10.9 |
| `verify`, all rows | 10 million rows/s | 30.2 million; worst pool 22.3 |
| stated against true energy, 28 pool directions | 0.5% | metered: within 0.07%. With the [estimate](stated-energy.md): within 0.11% |
| DuckDB's sums of the Parquet tables | equal | equal to the last decimal in all 266 pool rows and 1,199,109 owner rows |

The files were in the page cache. Statements decode on 4 threads and `verify` on 8, so the scan figures need several cores.

A query reads the link of each later segment, for late records. Two months of the largest pool are now about 90,000 segments.
A node's index gave 72,000 made-up links in 10 ms once warm, and 50 ms cold. A folder costs 43 µs a link, so 4 s with `--archive`.

## Ten minutes of backlog

**A silent unit has almost none.** The planner stops commanding a unit that it cannot hear, even if the unit still hears it. In
virtual time, 450 units whose uplink was silent for 600 s made 51 records between them, and 2 at most each. A real run once left
6,565 on 9,000 units. Receipts ride on commands, so a unit cannot be steered and miss them. Without a majority there are no commands.

A backlog needs a unit that is heard and steered while its records are held back, as by a faulty cloud. The event
`withhold_records` does that, with nothing patched:

```yaml
{name: backlog, seed: 7, units: 60000, duration_s: 680, drops_per_h: 0, signal: FILE, signal_stagger_s: 7000,
 events: [{at_s: 15, do: withhold_records, units: {maker: m1}, for_s: 600},
          {at_s: 600.3, do: disconnect, units: {maker: m1}, for_s: 14.7}]}
```

Random silences are off, since a unit that is silent at the return has not returned. It ran once, on three real nodes, at `ccf2c7c`
less a few unrelated commits.

| figure | measured |
| --- | --- |
| backlog | 2.55 million records on 9,000 units: median 304, most 421 |
| all stored | by the first look, 15 to 17 s after the return. Three commands stayed unreported: their units had refused them as late |
| targets | all delivered, and all five promises kept |
| done meanwhile, on the largest pool | 450 epoch queries, a CSV of a million rows, Parquet, both statements and `tidewell export`. On all pools, four scans for what is unreported |
| bytes a row, with the backlog as late evidence | 3.61 in version 1 of the coding, and 2.84 recoded |

A simulator fell up to 1.3 s behind the clock. The protocol allows two commands a second, so four times this backlog, but the
planner does not send so many, and that was not run.

## One epoch over HTTP

The earlier median of 131 ms was taken on cores shared with other work. On 8 vCPU of their own, the same code had 70 ms. Three
costs were found, with 32 or 33 queries for each figure on the largest pool of a 140 s calm drill of 60,000 units:

| ms: median, 90%, worst | `0bfb345` | entries passed over by their gist (`f1a49b0`) | and segments of half the size |
| --- | --- | --- | --- |
| any epoch | 70, 142, 174 | 54, 141, 196 | 58, 130, 237 |
| an early epoch, once it is sealed | 60 to 97 | 73 to 185 | 42 to 76, and one of 149 |
| an unsealed epoch | 25, 39, 93 | 31, 46, 71 | 29, 53, 61 |
| `revisions.csv` | 70, 147, 198 | 10, 20, 24 | 10, 15, 29 |

1. Every query parsed the whole unsealed log, and each segment three times. Both are mended. Before the second was, the median
   was 66 ms in the backlog run, and 117 after the return. That case was not run again.
2. A query decodes its whole segment, since a block's rows are one stream. Halving segments costs 0.09 bytes a row (2.35 to 2.44
   in virtual time), which the new coding can afford.
3. **A cluster's first few queries miss 100 ms**, most likely because their code is not compiled yet. Of the 27 after the
   first six, two took longer than 100 ms. Binding records to JSON was most of a first query, so the answer is now written field
   by field. The table was not measured again after that.

These are single runs, and the other cores' load differed between them. All three delivered every target.

## The market scores

`OutsideImplementationsTest` holds what two public implementations give for one made-up hour. The German channel's edges
and paid energy agree to the kilowatt-second, and the penalised lack within 5 kW s a quarter-hour. The PJM score agrees to
nine places. Two first differences were quirks of the outside code: it leaves its first second undefined, and it rounds
half-kilowatts by floating-point noise. Implementations of PJM's score differ in their windows; this one follows the one tested against.
