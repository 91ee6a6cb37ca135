# X3: `ReleasedDataTest` failed once on the digest of `notices.csv`

Found by: a developer, while mending the tests.

**How it showed.** One sample failed in one run. Waiting 5 s before the read changed nothing. A real node that was stopped for 0.5 s again and again while it opened the sample gave the release's answer and one more row: `unconfirmed`, raised just then.

**Cause.** The test was wrong since N3: a process that finds no coordinator within 2 s of its start warns, and the warning joins the record.

**Fix.** The test leaves out the `unconfirmed` notices that were raised while it ran. At first it left out those of any kind, which would have let a false `met` or `short` pass. All others must still have the release's digest, so a stored row that is lost, changed, doubled or moved fails it.

**Cost.** None.
