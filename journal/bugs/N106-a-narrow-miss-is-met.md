# N106: A narrow miss of a tiny pool was `met`

Found by: the gate on fresh seeds, in one run of 870: `./tidewell gate tiny-pools --seed 701 --out FILE`, seed 708.

**Showed.** A small pool of ideal units went from 272 to -54.9 kW. By the deadline it had come to -52.8, which is 1.3 bands off. That target was `met`, and had no warning.

**Cause.** A unit of 200 kW was wrongly taken for stalled. The proof then counted minus its house's baseline, -3.9 kW, as exact. It read -1.2 kW, and gave -0.3. What a reading showed beyond that model was kept only if it looked like rest.

**Wrong guess.** That the meters' noise had passed the proof's margin.

**Rule.** The proof drops no part of a reading. What the model of a stalled unit leaves over always counts.

**Cost.** In that run false bounds fell from 3 to 1, and `met` from 84.3 to 83.8%. No command changes.

**Test.** `TinyPoolAlarmsTest.aTargetThatIsNarrowlyMissedAfterAReversalIsNotMet`.
