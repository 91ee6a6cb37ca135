# I390: Behind the example bridge, an outage of the API put true energy outside the bounds of pay

Found by: a tester.

**Showed.** Three bridges lost their API for 55 s under load. Their owners gave 86 to 96 Wh, against upper bounds of 46 to 58.

**Cause.** `bridge.py` dropped an overdue power reading, but gave its last energy counter for ever. So the agent took the battery for read and idle, and stated no doubt.

**Fix.** An overdue counter cannot be read either.

**Test.** `BridgedCounter` in `examples/agent/test_agent.py`.

**Cost.** None.
