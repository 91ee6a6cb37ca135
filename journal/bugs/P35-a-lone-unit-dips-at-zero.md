# P35: A lone unit is told to charge as its target falls to zero (open)

Found by: a developer of the site's agent.

**Showed.** A pool of one home was commanded -1,980 W as its target fell to zero. 0.6.0 does so too.

**Cause.** Not traced. Steering asks for more than a move to get there sooner, which would fit: see [P34](P34-opposed-loads-have-no-bound.md).

**Fix.** None has been tried.

**Test.** `TinyPoolsSettleTest`, expected to fail.
