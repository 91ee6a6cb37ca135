# L152: An empty founder took a plain `vouch`

Found by: a tester of [L21](L21-word-for-known-damage.md).

**Showed.** Five entries were on nodes 0 and 1. Node 1 came back empty while node 0 was down, and was vouched for. The entries were lost, with no leap, and `status` had offered that command.

**Cause.** The word says that the disk was not replaced. An empty founder cannot know that, and took the person's word, though the loss was plain to see.

**Rule.** A replica that may lack what it once acknowledged takes only a word that accepts the loss. That is now one that is damaged, or that began empty and has not caught up. The ballot keeps the latter through restarts.
`vouch --damaged --yes` is the way on for both. It makes the epochs leap, and keeps out a node that returns with more.

**Cost.** A founder that never got an entry needs that word too. A new log no longer starts on a word while a founder is missing: the catalog exchanges that founder.

**Test.** `EmptyFounderTest`.
