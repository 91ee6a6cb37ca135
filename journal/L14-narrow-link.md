# L14: A returning node behind a slow link got the same data again and again

**Showed.** 302 MB were sent for 26 MB at 0.4 MB/s, and the node was not ready after 421 s.

**Cause.** A large request was made again after at most 8 s, and one of 4 MiB needs 10 s there.

**Fix.** The allowance doubles up to 128 s, and starts again when the connection breaks.

**Test.** `NarrowLinkTest`.

**Cost.** The first few copies are still sent while the allowance grows. On such a link, a request that is lost in silence waits as long as the allowance. Below 32 kB/s copies pile up as before.
