# I322: An unknown charset stopped the gateway

Found by: a tester of the fix of [I305](I305-a-given-up-write-arrived-late.md).

**Showed.** With `charset=utf8mb4` in `Content-Type`, every answer counted as a failed connection.

**Cause.** The library's reader parses that header strictly.

**Fix.** `Http` reads the bytes itself.

**Test.** `HttpApiTest.anAnswerIsReadWhateverCharsetItNames`.

**Cost.** None.
