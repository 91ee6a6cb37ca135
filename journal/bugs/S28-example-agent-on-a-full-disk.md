# S28: The example agent died if it started on a full disk

Found by: a tester of the connectors.

**Showed.** Killed under load, and started with no file able to grow, it ended with a traceback and handed in no record.

**Cause.** It writes its journal anew as it starts, and only that write was unguarded. The Java agent writes nothing then.

**Fix.** If there is a journal, that write may fail like any other: the agent reports, and refuses commands until one works.

**Test.** `FullDisk` in `examples/agent/test_agent.py`.
