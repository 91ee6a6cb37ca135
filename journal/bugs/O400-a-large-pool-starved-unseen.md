# O400: A large pool starved, and its node shed nothing

Found by: a drill of `overload` at three quarters of the processor, with a print of each node's strain.

**Showed.** A pool of 47,000 units lost every target from the fourth second on. Its ticks took up to 1.3 s. Its node's strain was 22 to 56 ms, and it shed no revisions for half a minute.

**Cause.** Strain was the mean lateness of all ticks. Threads share a ration equally, and a pool runs on one, so the largest pool got 5 to 7% of a core, as much as the compiler's thread.
The small pools beside it got all that they needed. They ticked often and punctually, and went on at full cost.

**Fix.** Two ticks in a row of a large log that end 200 ms late, while threads wait for the processor, count for the whole node (`CpuStrain.heldUp`). Such a node also asks for relief, and takes no leads.
A large pool's tick is followed by twice as long for its reports. Ticks that outlasted their gap had left one slice of reports between them.

**Tests.** `OneStarvedPoolTest`. It came with the fix, since it needs the loop's new word on its processor.

**Cost.** A cold node with a large pool can shed revisions for its first seconds. [The measurements](../decisions/the-cliff.md) have the gain.
