# P308: After a deep fall during a split, homes swing back past a small target (open)

Found by: `CloudOutageOvershootTest`, once 6e8739b08 had given its seed 2 another course.

**Showed.** A pool of 500 real units falls from 90 to 2% of its sold power as a split ends. Seven seconds later it gives 54 kW for 40, of 2,000 sold. That is an overshoot of 4.2%, and no unasked power.
4 of 30 fresh seeds overshoot by over 3%. So did seeds 1 and 4 with the steering of 0.8.0, by 9 and 6%.

**Cause.** By the trace, the forecast misses the homes' swing back, and half of the margin for a fall has faded by then.

**Tried.** Keeping that margin twice as long passes this seed, and leaves 2 of the 30. But the pool then delivers 12% of the targets after the fall, where it delivers 23%, so it is not in. A margin twice as large changed only this seed, and one with no allowance for swings was worse.

**Test.** `CloudOutageOvershootTest.evenIfItsHomesSwingBackOnceTheMarginHasFaded`, marked.
