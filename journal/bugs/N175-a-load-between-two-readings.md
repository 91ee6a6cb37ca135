# N175: A load that came and went between two readings was proved absent

Found by: the node world, fresh seed 1001410042, on an overloaded node.

**Showed.** A pool's only loaded unit gave its target of -3.3 kW for 2.7 s. Three seconds after the deadline that target was `short`, by at least 3.1 kW.

**Cause.** The unit's readings were 3 s apart, and the load lay between them. The second came under a setpoint of 60 W, and the unit was taken for stalled. The model of a stalled unit stands still, and the proof took that for the whole gap.

**Rule.** If a unit is taken for stalled, and had more load during a gap that its reading does not reach back over, it counts for that gap as anything that it was told.

**Cost.** Wider bounds for such gaps. No command changes.

**Test.** `UnreadLoadTest`.
