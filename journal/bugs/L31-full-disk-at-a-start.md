# L31: After a power cut, one full disk stopped two sound ones

Found by: a tester of the log.

**Showed.** The coordinator had logged one more target than the others, and came back on a full disk. No target was accepted, `status` said to wait, and no `vouch` helped.

**Cause.** That replica set the others' floor, and could not stand. It ran, so it was not named as one to wait for.

**Fix.** The floor stays, since that entry may be committed and a second disk old. With no leader, a replica whose write has waited for 0.5 s lends the entries that follow an asker's last.
The borrower cuts nothing, so it keeps all that it has acknowledged, and its log is the start of another's.
My first loan did not say how far the lender knew it to be committed. In log seed 113 an emptied borrower was then elected, applied its own removal of long ago as leader, and MicroRaft ended itself.

Where the logs differ before their ends, or the lender has only a snapshot, only a leader may replace entries. `status` then names the full node, and a word for the sound disks ends the wait. So it does a disk that has hung for 5 s with no error.

**Test.** `FullDiskAtAStartTest`.

**Cost.** One more kind of message.
