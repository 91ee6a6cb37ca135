# S63: A noisy meter broke the rule `meter-age`

**Showed.** `ProfileAgentTest` failed in one run of four with "it gives a repeated reading a new date". The agent was right.

**Cause.** The made-up make's meter has 2 W of noise and refreshes several times between two reports. It often leaves a value and comes back to it, so the value is truly new. The rule took three such repeats in ten reports for a fault, whatever the meter. A real agent on a quick meter would have been refused in the same way.

**Fix.** The first ten readings are judged as before. If they speak against the agent, and it states a meter that is quicker than its reports, the rule watches up to 60 more. It passes the agent only if the reading changes at four reports running, both up and down. A meter that is slow enough to repeat three readings in ten cannot do that, and neither can a ramp.

**Test.** In the simulator's `ConformanceTest`, a quick and noisy meter keeps the rule. Two slow noisy meters and one that states a long span still break it, as does the steady one.
