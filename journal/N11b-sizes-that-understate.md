# N11b: Notices that gave a fraction of the lack

**Showed.** "The setpoints do not sum" gave 77 kW when 177 were lacking, and a late `short` 142 of 347 kW.

**Cause.** The first had only the allocation's gap, and took the key of the doubt that would have had more. The second is the least that readings allow, and units that are deaf or suspect count as anything.

**Fix.** While an alarm stands, the first has the lack that the meters show, if that is more. Of 76 such notices in 5,000 targets, 15 gave under half of the final lack, where 37 had. Those that gave over a fifth too much rose from 10 to 28.

**Test.** `UnallocatedTargetTest`.

**Tried and failed.** Sizing a late `short` by the middle of its bounds, or nine tenths of the way across: 17 and 15 of 31 were still a fifth too small, against 18.

**Still open.** `ShortSizeTest.aLateShortHasTheWholeLack` is expected to fail.
