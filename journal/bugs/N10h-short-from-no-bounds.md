# N10h: Reached targets were `short` by a proof that covered none of their time

Found by: a developer, while fixing or checking related bugs.

**Showed.** In 1 of 600 new seeds of `MarketWorld`, a shard's leader was elected again, and five targets that awaited meters were called `short` at once. Three had been reached.

**Cause.** The pool's proof was empty for a moment. Its bounds were infinite and their movement not a number, and the comparison with that let the `short` through.

**Fix.** `Verdicts` asks whether the bounds rule the band out, and not whether they fail to.

**Test.** `VerdictsTest`.

**Cost.** None.
