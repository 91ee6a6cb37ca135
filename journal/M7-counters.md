# M7: A record has no time, a gap has no meter, and a trip loses the open record

Open. `StatedEnergyThroughFaultsTest` shows it: lost links, late commands and trips are each paid about 1% too little. In two audits on real nodes, pools were paid from 1.6% too little to 0.7% too much. Under overload the records themselves were 10 to 19% off.
No reader of today's records can mend that, and the fix below was not begun, since half of it would be a format with no use.

## The design

Calculated from each unit's true counter on 23 recorded pools, it came within about 0.4% of the meters.

1. A record gains `start_clock_ms`, and the counters `up_j` and `down_j` since boot, read as it closes. They run on for 10 s after a hold ends, so the difference between two records is the fall, metered.
2. A reader dates a boot's clock by its promptest command, allowing for 0.1% of drift. In `Arrivals` that replaces the chaining by lengths. No node keeps state, so records may be days late.
3. Every report repeats the counters. When a boot id changes, the leader logs the last pair as the closing record. A unit whose link is down as it trips needs the pair in its journal.
4. For such units `UnitPower` neither deducts nor models falls, and the model only places energy in time. Owners are paid the counters. A difference that is negative, beyond the ratings or far from the record's mean is marked, and that record is paid as today.
5. A new column shows the energy that still rests on the model. Programs add `estimated_*` to the delivery, so that will not do.

All fields are optional. They touch `unit.proto`, both agents and their journals, the simulator, `Deliveries`, the row coding, the leaf hash and the proof's verifier.
A replica of 0.4.0 would build a segment without them, so they need a format of their own, cut only once `common_format` in the log allows it. Until then the leader must leave them out of `Deliveries`.
