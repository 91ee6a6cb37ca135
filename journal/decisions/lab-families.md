# Every family of the lab

Delivered targets in percent, at 26a717d1, on seeds that nothing was tuned on:

    ./tidewell lab --units 800 --pools 1 --seed 701 --seeds 2 --signal pjm-regd-2020-07-16.csv.gz --planners tidewell,proportional

0.3.0 ran in its own lab, which has a coordinator of its own and only the first 39 families. Most families have 110 targets, so one target is 0.9 points. Bold is under the plain split, or over 0.3 under 0.3.0.
Over those 39 the means are 96.5 and 96.7%. There was no silent miss and no false `met`. Impossible targets count as missed. The plain split's collapse on slow hardware was not looked into.

| family | Tidewell | plain split | 0.3.0 |
| --- | --- | --- | --- |
| calm | 100.0 | 100.0 | 100.0 |
| sharp | 100.0 | 67.3 | 100.0 |
| maker-outage | 100.0 | 92.7 | 100.0 |
| outage-in-steps | 100.0 | 53.6 | 100.0 |
| share-silent | 100.0 | 95.5 | 100.0 |
| one-way | 100.0 | 72.7 | 100.0 |
| delay | 100.0 | 62.7 | 100.0 |
| late-reports | **99.1** | 80.0 | 100.0 |
| late-both-ways | **95.5** | 85.5 | 96.4 |
| maker-trip | 97.3 | 95.5 | 97.3 |
| share-trip | 95.5 | 95.5 | 95.5 |
| drain | **97.3** | 92.7 | 98.2 |
| derate | 97.3 | 90.9 | 97.3 |
| frozen-running-empty | 100.0 | 100.0 | 100.0 |
| hidden-drain | 98.2 | 54.5 | 97.3 |
| failover | 100.0 | 100.0 | 100.0 |
| three-failures | 97.3 | 52.7 | 96.4 |
| slow-sharp-flapping | 100.0 | 38.2 | 100.0 |
| blinking-cloud | 100.0 | 83.6 | 100.0 |
| all-slow | 100.0 | 100.0 | 100.0 |
| all-slow-sharp | 85.5 | 23.6 | 84.5 |
| far-away | 100.0 | 74.5 | 100.0 |
| weak | 100.0 | 59.1 | 100.0 |
| tight | 100.0 | 93.6 | 100.0 |
| tight-sharp | 100.0 | 63.6 | 100.0 |
| shortfall | 74.5 | 68.2 | 74.5 |
| derate-to-the-limit | **91.8** | 100.0 | 91.8 |
| large-one-way-in-steps | 100.0 | 38.2 | 99.1 |
| heard-blind | 96.4 | 70.0 | 95.5 |
| tiny-pools | 99.4 | 53.3 | 99.1 |
| tiny-outage | 99.6 | 96.4 | 99.8 |
| period-1s | 100.0 | 75.5 | 100.0 |
| period-4s | 100.0 | 92.6 | 100.0 |
| bad-instruments | 100.0 | 80.0 | 100.0 |
| stalls-up | 99.1 | 77.3 | 99.1 |
| blinks | 100.0 | 73.6 | 97.3 |
| stalls-down | **95.5** | 100.0 | 100.0 |
| pool-silent | **59.1** | 51.8 | 61.8 |
| long-stall | **87.3** | 62.7 | 89.1 |
| each-meter-1s | 100.0 | 100.0 |  |
| each-meter-1s-late | 100.0 | 93.6 |  |
| each-meter-2s | 100.0 | 76.4 |  |
| each-meter-3s-late | 100.0 | 55.5 |  |
| each-meter-step | 100.0 | 100.0 |  |
| each-meter-gain | 100.0 | 100.0 |  |
| each-report-2s | 100.0 | 0.0 |  |
| each-report-5s | 100.0 | 0.0 |  |
| each-cycle | 100.0 | 100.0 |  |
| each-ringing | 100.0 | 98.2 |  |
| each-minimum | 100.0 | 100.0 |  |
| each-minimum-low | 100.0 | 29.1 |  |
| each-rounding | 100.0 | 100.0 |  |
| each-reversal | 100.0 | 100.0 |  |
| each-reversal-20s | 98.2 | 44.5 |  |
| each-sleep | 87.3 | 48.2 |  |
| each-gap-5s | 100.0 | 5.5 |  |
| each-gap-10s | 100.0 | 0.9 |  |
| real-calm | 100.0 | 0.0 |  |
| real-sharp | 93.6 | 13.6 |  |
| real-three-failures | 95.5 | 20.9 |  |
| real-outages | 100.0 | 18.2 |  |
| real-blinks | 98.2 | 1.8 |  |
| real-trips | 88.2 | 3.5 |  |
| real-tight-outage | 94.3 | 11.4 |  |
| real-failovers | 97.0 | 12.0 |  |
| real-slow-commits | 100.0 | 0.0 |  |
| polled-cloud | 99.1 | 0.0 |  |
| loss-trips | 88.2 | 86.5 |  |
| loss-trips-and-silences | 88.2 | 82.9 |  |
| loss-of-quick-makers | 97.7 | 50.0 |  |
| loss-of-the-quick-maker | 100.0 | 37.7 |  |
| loss-in-a-tight-fleet | 97.9 | 82.1 |  |
| loss-of-coordinators | 100.0 | 70.5 |  |
| slow-commits | 100.0 | 70.0 |  |

Over eight separate hours of RegD, 500 real units delivered every target, with a notice on 1.3%. They travelled 1.6 times as far as the target, and the worst 1% turned 36 times an hour (24 to 49), against an aim of 30.

## The four largest gaps

The same command at 38373a2f, with more seeds. Seeds 701 to 706 are 330 targets of a family. None of the trials below is in the product.

| seeds 701 to 706 | `stalls-down` | `long-stall` | `pool-silent` | `derate-to-the-limit` |
| --- | --- | --- | --- | --- |
| Tidewell | 95.2 | 86.1 | 58.8 | 90.0 |
| 0.3.0 | 98.8 | 88.8 | 61.2 | 89.7 |
| plain split | 100.0 | 58.2 | 46.1 | 94.9 |
| no reserve | 95.8 | 85.5 | 59.7 | 89.4 |
| whole windows always | 98.5 | 88.5 | 59.4 | |
| a first part of at least 0.8 s | 93.3 | 85.5 | 59.7 | |

**`stalls-down` and `long-stall`.** [Short windows](short-windows.md) are the cause: with whole ones both are 0.3 points under 0.3.0. In three of four traces `long-stall` misses at the start of its first stall, where 0.3.0 misses in none.
In the one read closely, power dips by a quarter, and holds with whole windows. In a trace of `stalls-down` the misses are overshoots of 6 to 7%. That fits units being taken for deaf and replaced while they still deliver.

**`pool-silent`.** Short windows were a wrong guess, since they explain 0.6 of its 2.4 points. In four traces both versions miss nearly the same targets. The extra misses are at the edges of an outage, and on one seed in the 15 s after the trip. Their cause is not known.

**`derate-to-the-limit`.** The reserve was a wrong guess too, since the family is no better without it. Uneven load is the cause: in one trace the first derate takes 17% of the pool's power, and none of the plain split's.
Sharing load by power and not by energy, within tiers and between them, cut the loss at the third derate from 14% to 3%, and gave 92.7% on four seeds. Between tiers alone it gave nothing. Neither helps at the first derate, which comes
before the target has lasted 25 s, while load still stays on the quick units. Sharing by power gives up even charge, so it was dropped. The plain split's 100% in the first table was the luck of two seeds.

### Designs for stalls

| | `stalls-down`, 701 to 706 | 801 to 812 | `long-stall`, 701 to 706 | 801 to 812 |
| --- | --- | --- | --- | --- |
| as it is | 95.2 | 96.2 | 86.1 | 85.8 |
| no unit is deaf before 0.8 s | 94.9 | | 85.8 | |
| nor before 1.5 s | 94.2 | | 84.6 | |
| a delay is common once 10% of applied commands were slow | 95.5 | | 84.6 | |
| once 30% of all commands are late, and not 60% | 97.6 | 97.6 | 85.5 | 85.8 |
| once 15% are | | 96.4 | | 85.6 |
| whole windows for 60 s after trouble, and not 10 s | 98.5 | 99.2 | 86.4 | 85.6 |
| the same, only after applied commands were slow | | 99.2 | | |

The 30% and the last row are worth taking further. On seeds 801 to 803 neither changed delivery, silent misses or false `met` in `calm`, `three-failures`, `real-three-failures`, `loss-of-coordinators`, `loss-of-quick-makers` or `loss-trips`.

- **A common delay from 30%** also took `real-blinks` from 97.3 to 99.6% and `large-one-way-in-steps` from 98.6 to 98.2%, and left six other families of link faults as they were (four seeds).
  But it puts off calling a unit deaf, and the proof's `Reckoning` reads that. So it needs the proof's checks run again.
- **A minute of whole windows** helps only from the second stall on. A failover within that minute would wait the whole 1.5 s, and a starved node can make commands slow too.
  That price was not measured. It needs dispatch latency from real processes at full size.
