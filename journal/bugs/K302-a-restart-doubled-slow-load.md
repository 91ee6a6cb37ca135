# K302: After a restart of all nodes, slow units' load was given twice

**Found.** The sweep of 0.8.0.

**Showed.** Slow units carried 150 kW, and all nodes restarted within 5 s. The pool gave 174 to 227 kW, fading over 35 s.

**Cause.** A planner with no lessons took the first report of a standing setpoint for a change made just then. Its guess ramped up from zero, and quick units filled the gap. The log's row was used only if a question came before the report.

**Fix.** The first setpoint that a planner learns of a slow unit has stood all along, whether a report or a predecessor's command brings it.

**Test.** `FirstSlowReportTest`. A restart in the lab did not show it.

**Cost.** If that setpoint was still on its way, the pool errs low until it has landed.
