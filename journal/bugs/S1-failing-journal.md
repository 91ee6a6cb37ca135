# S1: One failed write of the Java agent's journal lost records and left a setpoint on

Found by: the outside review of 0.4.0.

**Showed.** With full or read-only flash, the command that replaced another stayed on the inverter for ever, its forerunner's record was gone, and later commands were stored as `refused`.

**Cause.** `closeRecord` cleared the hold and then called `append`, which threw between the write to the inverter and the new hold.

**Fix.** `GuardedJournal` stands between the agent and its journal, as `GuardedInverter` does for the inverter. An unsaved token still fences. An unsaved record stays in memory and goes into reports. Commands are refused until a write works, which is tried at each command and twice a second. The example agent now retries without a command too.

**Test.** `FailSafeTest` and `examples/agent/test_agent.py` fail each call of a run in turn, for one call or many, with and without its effect.

**Tried.** Saving a record even after its receipt wrote it twice where an append had worked and thrown. It is now dropped, and a write of the token shows that the flash works.

**Cost.** The command whose arrival meets the first failure is still applied, since the inverter must come before the flash. Two records can so be in memory alone, and a power cut before their receipt loses them.
