# M143: Live figures that waited long for a revision were lost

Found by: node seeds 1410114, and 1420020 on a405aadf.

**Showed.** Two seconds of the series were `unknown` under a standing target, far from any fault. Nothing in them was false.

**Cause.** Live figures ride on the next revision. A pool that has no unit to load made none for 18 s. Its coordinator then moved or died, and the figures that had waited were lost.

**Rule.** A pool that has allocated nothing of its target makes a revision once four seconds of figures wait. That grows to a quarter of the target's age, and at most half a minute.

**Cost.** Under 20 revisions in 200 s, in such a pool alone. A target of zero gets none: that is how a pool idles, and its seconds may be unknown as those of a pool at rest are.

**Test.** `LiveFiguresReachTheLogTest`.
