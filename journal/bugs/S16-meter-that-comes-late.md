# S16: A site meter whose model came late was never found

Found by: a tester of the site agents.

**Showed.** With a real agent and node. The meter's device had only its common model at the start. The unit had a limit, and stayed withdrawn for all 10 targets.

**Cause.** Only a failed read brought a new scan, and a map with no meter causes no read.

**Fix.** It is scanned each minute at rest, while it shows no power.

**Cost.** None.

**Test.** `MisleadingSiteTest.aMeterWhoseModelComesLateIsFound`.
