# N60: An early mark kept the timers from raising an alarm

Found by: a tester of power.

**Showed.** A target jumped, and two of three nodes were killed 2.1 s later. Up to 3 of 20 plain misses, 18 to 78 bands off, had only a marked notice by their deadline.

**Cause.** Setpoints that do not sum to their target get a marked notice at once. `Watchdog` took any notice for the target's verdict, and watched it no longer.

**Fix.** A mark disarms nothing. At its last call a timer asks the same of a marked target as of any other: has a coordinator called it on track within 1.2 s? If not, it raises the alarm.
The coordinator's word therefore lists a target as on track after its own last call too.

**Cost.** A failover that spans a marked target's last call now raises an alarm, as it did for other targets.

**What is left** belongs to [N30](N30-misses-with-no-alarm.md). A coordinator that calls a target on track, and is lost within 1.2 s of its deadline, is still believed.

**Test.** `AMarkIsNoVerdictTest`.
