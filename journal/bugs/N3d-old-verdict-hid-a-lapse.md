# N3d: An old target's verdict put off the warning of a lapse

Found by: the audit.

**Showed.** In an audit, no warning came for 4.1 s while power was zero. A replica that caught up had judged minute-old targets again. That this caused the gap is likely, and not proved.

**Cause.** Any warning counted as told. But a verdict has one key at any time, and clients had heard those long before.

**Fix.** A verdict puts the next warning off only within its target's deadline, and never if that is not known.

**Test.** `DroppingRepeatsLosesNoWarningTest.whenAPeerGivesAnOldTargetItsVerdictAgain`.

**Found later.** A peer's repeat that came late was dated by that peer's wall clock, so one that was ahead put the next warning off too. Its `repeat` now bounds its time as well.
Test: `whenAPeerWhoseClockIsAheadPassesItsWarningOnLate`.

**Cost.** A lapse's warning can come just after a late verdict.
