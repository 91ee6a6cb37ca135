# N12c: `restored` came seconds into a new fault

Found by: a developer who tried to break fixes that others had made.

**Showed.** Behind a lag of 4 s or more, about 1 in 400 `restored` came when power had been outside the corridor for over 4 s.

**Cause.** A late `met` ended the alarm. In 3 of 12 cases the same readings refuted a newer target, which was judged next. In the others no reading had shown the fault yet.

**Fix.** A late proof waits for the next look, 0.45 s on, if this one has raised an alarm. No alarm ends while the forecast or the units' energy counters have power outside the corridor, and the coordinator tells
its followers so in each summary. The counters are read from open records, or from closed ones if the agent has no others. The notice says how old its proof may be.

**Tests.** `LateVerdictTest.readingsThatProveOneTargetAndRefuteTheNextBringNoRestored`, `RestoredTest`, `CountedSumTest`.

**Tried.** Only telling the alarm first changed nothing: followers hear a `met` in a summary sooner than an alarm in the log, and said `restored` themselves.
Asking for readings under 4 s old would leave such pools with no `restored` at all.

**Cannot be fixed.** If the counters are as late as the meters, a pool in a new fault sends the same bytes as a sound one, and both get `restored` or neither does. It is then true only of the time that it names.
`RestoredTest.orIntoOneThatNothingShowsYet` is expected to fail.

**Cost.** `restored` waits while power swings outside the corridor, and a sign of a fault can take a second to hold it back.
