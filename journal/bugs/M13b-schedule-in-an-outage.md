# M13b: An outage dropped out of the stated schedule

Found by: the audit.

**Showed.** With all nodes down for 12 s, `scheduled_down_kwh` was 2% low, and `off_schedule_kwh` under half of the truth (audits 8207 and 8310).

**Causes.** The schedule was read from revisions alone, and [ended](M13-clock-step.md) 10 s after the last. What it lacked in those 10 s was rightly kept out of the delivery, but `off_schedule_kwh` was summed from that same curve.

**Fix.** Where no revision reaches, the schedule is the traded one in the pool's settings, up to the record's newest revision. What it lacks there is a curve of its own, and counts as off the schedule.
The two runs, stated again, have 0.553 and 0.588 kWh off the schedule for a true 0.555 and 0.590, and their scheduled energy within 0.7%.

Wrong clocks are in [M13c](M13c-outage-by-a-wrong-clock.md).

**Test.** `ScheduleThroughAnOutageTest`.

**Cost.** A statement reads the settings of two more segments. A day that ends in an outage gets a correction once the record goes on.
