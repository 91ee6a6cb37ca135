# M10: Later settings rewrote earlier quarters

Found by: the outside review of 0.4.0.

**Cause.** A segment had only the settings and ratings at its cut, and a standing target kept those of the segment in which it began.

**Fix.** The ledger keeps the settings, number of slots and ratings that an enrolment ends, and the cut carries them, so that every replica builds the same from the cut alone. A segment that needs them is of format 4.
`Requests` splits a standing target where the settings change, and takes an award from the newest settings that still cover its second.

**Tests.** `SettingsOfTheirTimeTest`, `NewestFormatTest`.

**Cost.** Format 4, which 0.4.0 cannot read. Each cut carries the settings. Stored segments keep the settings of their cut, and so do those that are cut while a replica of 0.4.0 is left.
