# Only the installer can rule out a heater on surplus

**The problem.** A battery that follows its house gets a baseline that follows it too. A heater that takes up the site's export looks like the house, and made `met` false on a real agent ([S32](../bugs/S32-a-heater-on-surplus.md)).

| option | doubt on the busy site | why not |
| --- | --- | --- |
| Tell a heater by its timing, as 0.7.0 did | under 5% | One that waits, or takes more than the load, has the readings of a kettle. |
| Doubt the net change since the load began | not measured | An oven that goes off hides a heater that has come on, and a rest makes the heater baseline. |
| Never forget a rise under load | not measured | It is the only bound with no assumption, and the first kettle would leave a site in doubt for good. |
| Hold the baseline under load | not measured | Each step of the house would then reach the grid until a rest, on every site, to spare the few with a heater. |
| **Doubt each rise, up to what the house draws beyond its least** | 77%, and 2.4% with `--no-surplus-loads` | Chosen. |

No doubt that is safe fits a band of 3%, so a busy site needs the installer's word under any of them. That left the choice to which bound is true, and still ends by itself.

**A wrong guess.** The least was first taken from when the meter's sign was known, which is the first load. A house that then fell to its night level hid 800 W of a heater. Rests with the meter at zero show the house without a sign, and now count.
