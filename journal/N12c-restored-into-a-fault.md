# N12c: `restored` came seconds into a new fault

**Showed.** Behind a lag of 4 s or more, about 1 in 400 `restored` came when power had been outside the corridor for over 4 s.

**Cause.** A late `met` ended the alarm. In 3 of 12 cases the same readings refuted a newer target, which was judged next. In the others no reading had shown the fault yet.

**Fix.** A late proof waits for the next look, 0.45 s on, if this one has raised an alarm.

**Test.** `LateVerdictTest.readingsThatProveOneTargetAndRefuteTheNextBringNoRestored`.

**Tried.** Only telling the alarm first changed nothing: followers hear a `met` in a summary sooner than an alarm in the log, and said `restored` themselves.

**Still open.** The other 9 (`RestoredTest.norDoesItComeSecondsIntoAFaultThatMetersAreYetToShow`, expected to fail). A new sweep had 7 in 2,511, so the rate is as before. Asking for readings under 4 s old would leave such pools with no `restored` at all.
Where an agent has a prompt energy counter, its open record shows the fault at once, and could hold `restored` back. That was not tried.
