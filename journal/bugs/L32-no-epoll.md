# L32: With a `noexec` temporary folder, a change that was given up undid a confirmed one

Found by: a tester of the libraries.

**Showed.** A request lay in a paused node's socket. Another node confirmed a later one, and the first was then made.

**Cause.** Netty could not load its epoll library, and used the JDK's sockets in silence. Those do not tell how long data has waited, so every request had age zero.

**Fix.** Where zstd needs the data folder to load its library, Netty is given that folder too. Where Netty has no epoll at all, the kernel tells no age. So a change with no ticket that is read just after a stall of the process counts from when the stall began.

**Test.** `NativeLibrariesTest`, with a temporary folder that is a file. `UnseenWaitTest`, `HeldChangeTest.norDoesOneThatIsReadAfterAStall...`.

**Cost.** A change that truly came within 250 ms of such a stall can get one 503.
