# N106: A narrow miss of a tiny pool was `met` (open)

Found by: the gate on fresh seeds, in one run of 870: `./tidewell gate tiny-pools --seed 701 --out FILE`, seed 708.

**Showed.** A small pool of ideal units went from 272 to -54.9 kW. By the deadline it had come to -52.8, which is 1.3 bands off, and it entered the band 0.5 s late. The run counts one false `met` and one silent miss, and that target had no notice.

**Cause.** Not traced. Our guess is that the meters' noise passed the proof's margin for it, at one of the many instants at which power lay just outside the band.

**Not tried.** A wider margin where power stays that near the edge. It came too late for a change that shifts every seeded run.

**Test.** `TinyPoolAlarmsTest.aTargetThatIsNarrowlyMissedAfterAReversalIsNotMet`, expected to fail.
