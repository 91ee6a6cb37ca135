# I323: A keep-alive began a load that had been dropped

Found by: the audit's mode `gateway`, seed 1.

**Showed.** 2 of 7,725 writes had no command within 5.5 s before them (`api-fence`). The run's logs were not kept, so the cause below is from reading, and was shown in virtual time.

**Cause.** Each keep-alive gave its load a new time to leave, even one that had missed its own. So a load could first be written seconds after the `command_delay_ms` of its command.

**Fix.** Only a command starts that time. A keep-alive renews a load that is in place.

**Test.** `GatewayTest.aKeepAliveDoesNotBringBackALoadThatWasDropped`.

**Cost.** A dropped load waits for its unit's next command, which is 10 s at most.
