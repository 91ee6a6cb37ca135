# N17: After a restore the planner confused neighbouring revisions

Found by: the outside review of 0.4.0.

**Cause.** `SentCommands` kept stamps in doubles. Restored pools count epochs from about 1.8e11, so stamps pass 2^53.

**Fix.** Stamps have a `long[]` of their own. **Test.** `StampsAfterRestoreTest`. **Cost.** One more small array for each unit.
