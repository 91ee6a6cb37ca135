# P62: Tiny pools had more false alarms

Found by: `UnalarmedMissTest`.

**Showed.** 6.9% of the sound targets of 40 real units had an alarm, where 0.6.0 had 4.0%.

**Cause.** 1.6 points came from [N30](N30-misses-with-no-alarm.md)'s second witness. In the counters' sum each unit stands where it last reported, so it trails every move by bands. The other causes of alarms had all grown a little, which was not traced.

**Fix.** `Hindsight` takes from the counters only the estimate's error, as of 1.6 s ago. Where it speaks, the estimate's own doubt may leave 1.75 bands.
Rules were replayed on 1,200 runs, from seed 10001. This one has 4.8% false alarms for 6.4%, and as few unalarmed misses: 2 of 3,932.

**Wrong guesses.** That [N49](N49-unasked-power-not-yet-read.md)'s wait kept proved targets in doubt: it made no difference. And the older error alone alarmed at the first target of ideal units, so the newest counts must agree.

**Test.** `itsFalseAlarmsStayUnderSixPercent`, with its former seeds and limit.
