# S308: Slow units' figures ignored a coming limit, and strong inverters stayed over one

Found by: the sweep of 0.8.0 (verdicts 10 and 11).

**Showed.** With a limit of 10 kW ten minutes ahead, the status offered 64 kW for four hours. Under a standing limit a notice blamed failed units, and named no area. Units that gave a tenth too much held 65.3 kW under a limit of 60.

**Cause.** `SlowQuotas` was a second, smaller copy of the quick units' rules. It knew only the present limit, and only setpoints.

**Fix.** Slow units use the same `AreaAllotment` and `Quotas`. Each figure takes the lowest limit within its own time, and names the areas that withhold power. A unit counts with the gain that its readings show. The first attempt counted unread units with a gain of 1, so with a gain of 1.3 they took the room over and reached 112% of the limit. They now count like the area's other units.

**Tests.** `SharesOfPlannersTest`: `figuresAllowForALimitThatIsToCome`, `aNoticeNamesTheArea` and `invertersThatGiveTooMuchAreTurnedDown`.

**Cost.** A strong unit's first load is over its part until a reading shows that, and turning it down takes a write.
