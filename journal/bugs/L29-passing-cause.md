# L29: A node that started on a full disk, or with no name service, was never started again

Found by: a tester of the libraries.

**Showed.** It exited with 2, after which the systemd unit gave up. The script restarts by the unit's rules; systemd itself was not run.

**Cause.** The unit took 2 for a wrong config. Failures of the machine give it too.

**Fix.** The unit restarts after any exit. An exit code of their own would not do, since a resolver that is down looks like a misspelt name.

**Test.** `ServiceUnitTest`.

**Cost.** A node with a wrong config starts and says so every few seconds, until it is mended or stopped.
