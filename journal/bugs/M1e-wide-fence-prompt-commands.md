# M1e: Prompt commands under a wide fence were placed 1.5 s late

Found by: the audit, seed 8503.

**Showed.** With records that had no counters, a pool's stated power dropped to a tenth for 1.5 s, and later doubled, while true power was steady. `shortfall_kwh` was half too high, and `in_band_s` 3.3% low.

**Cause.** [M1b](M1b-all-commands-late.md) takes a wide fence to mean that commands are late. But a fence stays wide for seconds after they are prompt again. Such records then overlapped those that followed.

**Fix.** A record begins no later than the records after it allow. That pool is now within 0.14% and 1.2%.

**Test.** `TimeInBandTest.aFenceThatIsWideWhileCommandsArePromptMovesNoPower`.

**Left.** The bound reaches back one to two minutes from where the fence narrows.

**Cost.** With all commands truly late, agents without counters are paid up to 0.1 points less. Issued days can get a correction.
