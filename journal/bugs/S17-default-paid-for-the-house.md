# S17: By default a site with no meter was paid for its house

Found by: a tester of the site agents.

**Showed.** With a real agent and node, no site meter and no `--own-control`. A house that drew more under a load was billed 31.6 Wh for a true 3.4, within wide bounds.

**Cause.** No register shows what the battery would have given its house, and the agent ran on that guess unasked.

**Fix.** Such an agent stops at its start, and says what to choose. With `unknown` or `steady` its records are marked for as long as no site meter is read.

**Cost.** Such an agent needs one more option.

**Test.** `UnmeteredSiteTest`, `MisleadingSiteTest.recordsAreMarkedIfNoSiteMeterShowsTheHouse`.
