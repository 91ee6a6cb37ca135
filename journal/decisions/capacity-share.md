# Only a failure takes a unit's capacity share

**Problem.** Six batteries of 36 acknowledged every command and never moved. Each got the capacity share of a sound one, since that counted only what a unit says of itself.
But a sound unit may go for an hour with no load, and must not lose by that.

| option | why not |
| --- | --- |
| Credit a unit only once it has followed | A sound unit loses until it is asked. A statement reads only a quarter-hour before its day. |
| Scale by delivered over requested | It is undefined for a unit that is not asked, and takes from slow units what energy pay takes already. |
| Put the planner's `not_following` into the roll call | Five of the six were only `untested`. A new coordinator forgets it, and no past day could be corrected. |
| Count only loads of 1.5 kW, above any minimum power | Tried. The pool tests with about 750 W on top of the baseline, so 13 to 21 of about 25 idle units in a pool lost anything. |
| **Judge the records: 600 W or more, and forgive what is made good in three minutes** | Chosen. The pool's own retest then clears a unit that slept or has a minimum power. [The rule](../../core/settlement/README.md#availability-that-earns-no-share). |

`available_kw_h` stays as it was, and `unfollowed_kw_h` stands beside it. A correction may never have less availability, so lowering the first would have left every issued day as it was.

**Measured** on 120 real units for 30 minutes, seeds 1 to 4, which the rule was also chosen on.

| units | availability that earns nothing |
| --- | --- |
| all sound, on smooth or sharp targets | 0.04% at most. Three units of 960 lost two to four minutes, which were not traced. |
| about a fifth ignore commands | 14 to 23% of the pool's. 21 to 30 units lost some, and 13 to 19 over nine tenths. |
| about a fifth get no commands | 17 to 26% of the pool's. All but one of 105 lost over nine tenths. |

**Left.** A stalled battery gives up its baseline, which can look like following for a moment. It then earns until it has failed again.
