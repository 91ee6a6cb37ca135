# M143: Live figures that waited long for a revision were lost in a planned move (open)

Found by: node seed 1410114, which has since taken another course.

**Showed.** Two seconds of the series were `unknown` under a standing target, with no fault. Nothing in them was false.

**Cause.** Live figures ride on the next revision. The pool had one new unit and was being split, and made none for 18 s. Its coordinator then moved, and the figures that had waited were lost.

**Not tried.** A revision whenever figures have waited for 4 s. It would wake every pool that has a standing target and nothing to command.
