# L15: A start that hung

**Showed.** Once, in a drill: a restarted node served nothing for over 33 s. Its logs are gone, and 1,447 starts did not show it again. **The cause is not known.**

**Fix.** `StartWatch` ends the process, with every platform thread's stack in the log, once the starting thread has been idle for 10 to 20 s or has taken two minutes.
The service manager then starts it again, and a drill warns of it as of any crash. A drill also warns of any node that has not answered 10 s after its start (`StartCheck`), wherever it hangs. One suspect is gone too: peers' names are resolved on platform threads, since virtual ones hold their carriers while classes load.

**Tests.** `StartWatchTest`, `LocalNodeTest.eachStartThatHangs...`.

**Limit.** The watch ends when the ports are open. After that, `/v1/health` tells of a pool's thread that is stuck.
