# X27: A late site meter keeps a sound discharge in doubt (a figure)

**Showed.** A hybrid discharges far from any limit, and its site meter is 1 s late. It was in doubt for 12 s of 120, where the test first allowed 9. No answer is wrong.

**Cause.** Since [S22](S22-ceiling-that-nothing-shows.md) each new peak is doubted, and a late meter makes more of them. Each agent draws the time between its peaks.

**Now.** It is a figure, which [the agent's rules](../../site/modbus/README.md#a-hybrid-at-a-ceiling) give.

**Test.** `FeedInLimitTest.aDischargeIsInDoubtOnlyAsItsPeakIsMadeAnew` holds the median of 41 agents to the measured one and 2 s. Of 600 agents, 5 and 9% were above those limits. Each agent is held to 32 s, which is eight peaks.
