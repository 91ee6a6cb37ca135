# X308: A warning names one target, and has the size of the next (open)

Found by: the sweep of 0.8.0.

**Shows.** Just after a target has jumped, a warning can name the earlier target, but give the size and bounds of what the newer one lacks. With jumps every 6 s, up to 11 of 861 warnings were wrong in that way.

**Cause.** `PowerVerdict.named` gives a doubt to the oldest target with no verdict, and `ShortfallSizes.now` measures it against the newest.

**Not mended yet.** No fix was tried.

**Test.** `BoundsOfTheNamedTargetTest`, marked.
