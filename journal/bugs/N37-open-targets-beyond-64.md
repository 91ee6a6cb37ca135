# N37: After a restart, all open targets but the newest 64 got no verdict (fixed)

Found by: a tester of the core under faults, on real processes.

**Showed.** With `market=de-afrr` and meters that prove nothing, 72 targets were open when the nodes were restarted in turn. Epochs 1 to 8 never got a notice.

**Cause.** A revision listed only 64 open epochs, and a new process knows of no others. The settings allow 1,800 in a deadline.

**Fix.** It lists them all. A range would be shorter, but would warn of targets in it that were already met.

**Cost.** Up to 6 bytes in a revision for each further open target: 66 with `de-afrr`, and 10 KB at the limit of the settings.

**Test.** `NoticesOutliveARestartOfAllTest.howeverManyAreOpen`.
