# L1: A true vouch lost accepted targets

Found by: the outside review of 0.4.0.

**Showed.** Two outages, each mended by the runbook with a true word, lost three accepted targets and gave out two epochs twice.

**Cause.** One word meant both "this disk is current" and "the silent voter is gone, and my roster is the newest". The stand-in then
elected a replica whose roster was out of date, and committed its tail on one disk.

**Fix.** `vouch N` speaks for a disk only. `vouch N --gone M` names the voter, says what may be lost, and needs `--yes`. It draws a new
lineage, so node M cannot bring its log back. The stand-in no longer invents acknowledgements: those of the returned replica count for it.

The word is taken only on answers that are under a second old, and skips 1,000 terms: a seed had the returned replica lead a term unseen, which the survivor then led too.

**Tests.** `GivingUpTest`. `LogSeedsTest.trueWordsAndResizingLoseNothing` draws true words and gives voters up. `roster.pml` fails with `NO_WORD_OF_ITS_OWN`.

**Tried.** Writing a new roster by force, as some stores do: MicroRaft allows one uncommitted roster, and the survivor often has one.
Keeping out every node that was silent at the word: it also barred former members with harmless logs.

**Cost.** The deadlock takes a second, longer command, and the node that was given up must be emptied. If it held entries that are on no
other disk, they are lost, as the command says. See [L1c](L1c-given-up-among-releases.md) for the formats.
