# P241: Batteries kept their load until after they were empty

Found by: the audit's check `charge`, seed 17007. Half the units fell to 4% behind readings that were 10 s late, and empty ones were asked for 10% of the target for 6 s.

**Cause.** Usable power was what the reported charge sustains for 15 s. Readings that are late from the start fall just as the reckoning does, so nothing showed their age.

**Fix.** What a battery has given in about the last 15 s is taken off that charge once more. It matters only in a battery's last half minute.

**Tests.** `ChargeTest.readingsThatAreTenSecondsLateFromTheStartDoNotRunItEmptyUnderLoad`.
