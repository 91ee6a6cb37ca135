# X314: A group cannot read an export whose folder it may enter (open)

Found by: the sweep of 0.8.0.

**Shows.** Giving the folder of an export or of statements the mode 750 does not open it to a group, since its tables have the mode 600. Change their modes too.

**Cause.** `Outputs.file` makes each new file private, also inside a folder that is private already.

**Not mended yet.** No fix was tried.

**Test.** `OutputsTest`, marked.
