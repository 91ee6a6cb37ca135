# N20b: A pipelined target with part of a request behind it looked new

Found by: a developer who tried to break fixes that others had made.

**Showed.** A request lay in its socket for 300 ms and was dated as new, if what came behind it was less than a whole head, if it just filled a read, or if the client then closed its side.

**Cause.** `Arrivals` knew of bytes behind a request only by the next head in the same read. And a closed side has the socket read unasked, which it took for a long wait for those bytes.

**Fix.** The last byte of each read goes through TLS and the decoder alone, so a request that ends before it has something behind it. So may one that ends a full read. An unasked read counts as one that found its bytes waiting.

**Test.** `WebServerTest.soDoesOneThatLayBehindAnotherWithAThirdBehindIt`, in four forms.

**Limit.** A connection's first request has none before it. With bytes behind it, it counts from when the connection was taken up at the latest.

**Cost.** A read takes 2 KB at least, where it was 512 bytes.
