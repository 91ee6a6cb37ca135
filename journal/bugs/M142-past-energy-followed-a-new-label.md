# M142: Past energy went with a new grid connection

Found by: a trial with a battery that moves house.

**Showed.** `energy.csv?by=connection_id` gave all that it had ever delivered to its new connection.

**Cause.** Queries used today's labels.

**Fix.** The catalog keeps each label's former values beside the unit (`LabelHistory`), and each row goes by those of its time. They move with the unit, and a backup has them.
Sealing labels as owners are would put them into every pool's log and memory. The sealed list of changes is cut off in a large request, so it cannot stand in.

**Cost.** Up to 1,000 bytes a unit, beyond which old values read `(unknown)`. A mistyped value can no longer be mended for the past. Changes from before this fix have no date, and count as they did.

**Test.** `LabelHistoryTest`, `EnergyByLabelTest.aRowGoesByTheLabelOfItsTime`, and `MovedUnitsTest.theirRowsGoByTheLabelsOfTheirTime`.
