# P62: Tiny pools have more false alarms (open)

Found by: `UnalarmedMissTest`, which passed before [the bound on loads](../decisions/a-bound-on-opposed-loads.md).

**Showed.** 71 of 1,064 sound targets had an alarm, where 63 may. None of the 164 plain misses lacked one.

**Cause.** Not traced. **Fix.** None has been tried. The bound stays, since stray power of a quarter of what was sold is worse.

**Test.** `itsFalseAlarmsStayUnderSixPercent`, with the former seeds and limit, expected to fail.

About one point of that is [N30](N30-misses-with-no-alarm.md)'s second witness. With its limit at two bands these runs have 5.5%, but three of the eight misses that it caught would have no alarm. So it stays.
