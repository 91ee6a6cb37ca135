# K301: A prequalification test dropped its group's kept setpoints

**Found.** The sweep of 0.8.0.

**Showed.** Six dead agents' units filled a limit of 60 kW, and their group was tested. The area gave 96 kW.

**Cause.** The pool's planner is shown units under test as retired, and so met [K300](K300-a-retired-slot-dropped-its-load.md).

**Fix.** That of K300. Such a unit is also marked `under_test`, so that this is not taken for the desk's word that a load with no timer has ended, and so that the pool presumes nothing from a row that only lets the test load it.

**Test.** `LoadOfRetiredSlotsTest.norDoesATestOfTheirGroupEndIt`.

**Cost.** None known.
