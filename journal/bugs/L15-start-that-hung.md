# L15: A start that hung

Found by: the outside review of 0.4.0.

**Showed.** Once, in a drill: a restarted node served nothing for over 33 s. Its logs are gone, and 1,447 starts did not show it again. **The cause is not known.**

**Fix.** `StartWatch` ends the process, with every platform thread's stack in the log, once the starting thread has been idle for 10 to 20 s or has taken two minutes.
The service manager then starts it again, and a drill warns of it as of any crash. A drill also warns of any node that has not answered 10 s after its start (`StartCheck`), wherever it hangs. One suspect is gone too: peers' names are resolved on platform threads, since virtual ones hold their carriers while classes load.

**Tests.** `StartWatchTest`, `LocalNodeTest.eachStartThatHangs...`.

**Tried, to find the cause.** An agent held a drawn twelfth of all static initialisers open for 60 ms, to widen every race between the threads that load classes. The node had one or two processors, peers, and
units dialling. None of 142 starts of this release hung, nor of 135 of 0.4.0, which was asked for its status too. The slowest took 12 s. The node that hung caught up later, which speaks against a deadlock, and for a stall of the machine.

**Cost.** One thread during the start. A start that waits that long for a stalled disk, or is too slow for two minutes, is ended though it might have finished, and so is each one after it.

**Limit.** The watch ends when the ports are open. After that, `/v1/health` tells of a pool's thread that is stuck.
