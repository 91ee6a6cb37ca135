# N60: An early mark kept the timers from raising an alarm

Found by: a tester of power.

**Showed.** A target jumped, and two of three nodes were killed 2.1 s later. Up to 3 of 20 plain misses, 18 to 78 bands off, had only a marked notice by their deadline.

**Cause.** Setpoints that do not sum to their target get a marked notice at once. `Watchdog` took any notice for the target's verdict, and watched it no longer.

**Fix.** A mark disarms nothing. At its last call a timer asks the same of a marked target as of any other: has a coordinator called it on track within 1.2 s? If not, it raises the alarm.
The coordinator's word therefore lists a target as on track after its own last call too.

**Cost.** A failover that spans a marked target's last call now raises an alarm, as it did for other targets.

**A coordinator that is lost late** was at first still believed, for 1.2 s. Where its setpoints are over two bands off the target, and so need another revision, that is now 0.45 s.
Some such time must stay. Until the next word is overdue, a timer has heard the same from a lost coordinator as from one that lives.

**Test.** `AMarkIsNoVerdictTest`.
