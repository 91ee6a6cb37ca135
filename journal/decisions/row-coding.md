# Rows are stored as the errors of a prediction

A row must fit 4 bytes and should fit 3. It has five numbers: the revision, setpoint, hold, delivery and time in force.

| coding, on PJM RegD | plain planner | predictive planner |
| --- | --- | --- |
| varint changes by unit, under zstd (`1e35187`, removed) | 3.65 | 4.40 |
| prediction and rANS, first try (rows only, the same data or its largest pools) | 2.56 | 3.14 |
| as kept (whole files, the large archive) | | 2.67 |
| Parquet under zstd, as exported (8.6 million rows that take 2.64) | | 6.78 |
| the same through DuckDB: its default, and its best found (sorted, level 9, version 2) | | 6.52, 6.03 |

The simple coding passed until the planner began to renew each unit at its own phase, which makes the revision and the
hold look random. So the model guesses four ways for each column of a command, and codes which was nearest.

| bits a row | revision | hold | setpoint | time in force | delivery |
| --- | --- | --- | --- | --- | --- |
| virtual time | 2.3 | 0.8 | 5.5 | 6.7 | 6.4 |
| real nodes on a busy machine | 2.2 | 2.5 | 5.2 | 6.8 | 6.4 |

Time in force is network jitter, and delivery is mostly meter noise. Those 13 bits are close to a floor.

## What was learnt

- Virtual time flattered the model. Real nodes gave 3.43 bytes where it gave 2.7, nearly all in the hold (5.4 bits): a
  revision is proposed some milliseconds after it is planned, and misses of exactly 10 ms were paying for their last digit.
  Learning each revision's delay from the units before, and coding tens apart, brought the rows from 3.30 to 2.94.
- A unit's gain was expected to be steady. Remembering it for about 50 rows cost 8.6 bits for a delivery, for 10 rows 7.5,
  and for 2 rows 6.7. The cause was not traced.
- The price is speed: about 160 ns a row to decode and 190 to encode, on an overloaded machine. Scans therefore decode
  blocks on several threads. A replica reads each segment back before it counts as held.
- The models are frozen by `BlockCodecTest`. A planner with other habits will cost space.

## Version 2

That happened unnoticed. The planner's renewal cycle became 1,750 ms, and version 1 rounds the cycle to 100 ms, so it missed
every hold. It showed only when the large archive came out at 3.2 bytes a row. Taking columns away one by one found it.

| bits a row for revision and hold | virtual time | real nodes, two pools |
| --- | --- | --- |
| version 1 | 8.6 | 9.6, 10.4 |
| the cycle to 50 ms, by majority | 3.3 | 4.5, 5.2 |
| and the revision that renewed other holds with the same end (kept) | 2.2 | 3.4, 4.0 |

## Parquet

It is written with Parquet's own metadata classes and plain pages, in about 250 lines. The stock writer needs Hadoop.

The writer was read against `apache/parquet-format` at `24102ed`: `parquet.thrift` (schema, page, chunk, row group and file),
the file layout and data pages in the README, plain and hybrid encoding in `Encodings.md`, zstd in `Compression.md`, and the start
of `LogicalTypes.md`. `Util` in `apache/parquet-java` at `057f7aa` confirms the compact protocol, with no buffer to flush.

One thing was wrong: writers "must always write `LogicalType` annotations", and text had only the deprecated `ConvertedType`.
Every reader had accepted that. The rest agrees: version 1, a `file_offset` of 0, sizes that include page headers, and definition
levels as one bit-packed run after its length. Pages of 262,144 values are far above the 8 KB that the README recommends, and there
are no statistics, so a reader cannot skip. PyArrow 25 and fastparquet read an export, and PyArrow and DuckDB an empty one.
