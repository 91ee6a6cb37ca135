# X308: A warning named one target, and had the size of the next

Found by: the sweep of 0.8.0.

**Showed.** Just after a target had jumped, a warning could name the earlier target, but give the size and bounds of what the newer one lacked. With jumps every 6 s, up to 11 of 861 warnings were wrong in that way.

**Cause.** `PowerVerdict.named` gives a doubt to the oldest target with no verdict, and `ShortfallSizes.now` measures it against the newest.

**Fix.** The size and its bounds are moved by the difference of the two targets. A warning with no size keeps none. The pool's alarm still has what the newest target lacks.

**Test.** `BoundsOfTheNamedTargetTest`. The sweep's script then had false bounds in none of 927 warnings.

**Cost.** None.
