# S63: A noisy meter broke the rule `meter-age`

**Showed.** `ProfileAgentTest` failed in one run of four with "it gives a repeated reading a new date". The agent was right.

**Cause.** The made-up make's meter has 2 W of noise and refreshes several times between two reports. It often leaves a value and comes back to it, so the value is truly new. The rule took three such repeats in ten reports for a fault, whatever the meter. A real agent on a quick meter would have been refused in the same way.

**The first fix, cbba8e32, fell short.** It watched up to 60 more reports, and passed the agent only if the reading changed at four running, both up and down. FoxESS's profile was then refused once.
The rule's command holds for 10 s, which is 20 reports. After that the Modbus agent reads exactly 0 W and rightly keeps the date, and the rule gave it nothing for that. So it had ten reports to show a flicker, and not 60.
One stated span of 500 ms also ended the watch, and 60 reports are too few for 1 W of noise. The failed run's reports were not kept. Traces of later runs show the setpoint of 1,000 W, readings of 998 to 1,001 W, and no wrong date.

**The second fix, 57d9f4d6.** The first ten readings are judged as in 0.7.0. If they speak against the agent, the rule watches up to 360 more. The agent passes on a flicker as above, or when a repeated reading keeps its date at two reports running.
One kept date is not enough, since an agent that dates each poll and polls every 520 ms would then always pass. Forty repeats running end the watch. So a refusal takes 25 s on a steady meter and 185 s on a slow and noisy one.

The table has the share of refusals in a Monte Carlo of `MeterWatch` and the rule, with a look every 100 ms and uniform noise. The old rules were copied into it and run 100,000 times. The new rule itself was run 1,000,000 times or more. Each wrong agent was run 20,000 times.

| Agent and meter | 0.7.0 | cbba8e32 | 57d9f4d6 |
| --- | --- | --- | --- |
| Right: 2 W, median of three, 0 W after the hold, as the Modbus agent | 20% | 5.4% | none |
| Right: the same with 1 W | 5.8% | 3.9% | none |
| Right: 2 W, unfiltered, never at rest | 33% | 0.001% | none |
| Right: the same with 1 W | 63% | 1.7% | none |
| Right: one of two values at each look | 67% | 8.0% | 1 in 2,000,000 |
| Always age 0: steady, or refreshed every 1 s or 2 s | 100% | 100% | 100% |
| Always age 0: every 700 ms | 93% | 93% | 93% |
| Always age 0: every 600 ms, 0 W after the hold | 71% | 30% | 30% |
| Always age 0: every 600 ms, never at rest | 70% | 0.3% | none |
| Always age 0: every 50 ms, never at rest | 34% | none | none |
| Dates each poll, every 520 ms, steady | 65% | 65% | 66% |

So both were weaker than 0.7.0: an agent that always stated age 0 and a short span could pass if its noisy meter refreshed every 600 ms or sooner.

**Fix.** An agent that 0.7.0 refused now keeps the rule only by a date that stands at two reports running. A flicker clears nobody.

- Noise that repeats a value from one report to the next also does so from one look to the next, and that reading has an age. So an agent that has shown 24 repeats and never an age is refused. For a right agent that is a chance of about one in ten million.
- Any other whose meter flickers to the end is `untested`, after 40 more reports. Its reports cannot be told from those of an agent that dates each poll.

**Cost.** A right agent whose meter never rests is `untested` about as often as 0.7.0 called it `broken`. The Modbus agent's meter rests, so it keeps the rule.

**Test.** `MeterAgeRuleTest` runs the Java agent 2,000 times on each of six noisy meters with no refusal, and seven wrong agents that are refused every time. It also has four wrong agents on flickering meters, none of which is cleared. `ConformanceTest` has five that state no age, and all break the rule.
