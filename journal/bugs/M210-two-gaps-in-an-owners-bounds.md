# M210: An owner's true energy lay outside its bounds, behind a late meter

The node world found both, once steering had drawn its seeds anew. Each seed passes with its fix, which only widens bounds.

| seed | what happened | fix |
| --- | --- | --- |
| 163 and 4000000026 | A unit's last hold ran out, and no record followed. The last 0.2 s that its late meter had yet to show, 150 J, were in no record and no doubt. The fall's least doubt was cut to the length of its model, which seems to have had no lag. | A last fall that is modelled in under 0.1 s has 0.3 s. Doing so for every last fall widened a flapping pool's bounds from 1.28 to 1.36%. |
| 2000000012 | A load of 10 kW stood for 82 ms. A meter that is refreshed once a second sampled it, so the zero after it recorded 12 kJ for 0.8. | A zero that ends a load of under a second from rest has in doubt what it shows beyond that load, up to the rest of the second, unless its counter is prompt and sure. |

**Left.** A brief load between two others can be sampled in the same way, and a register can keep a sample for over a second. The agent knows its meter's refresh, and would be the better place for that doubt.
