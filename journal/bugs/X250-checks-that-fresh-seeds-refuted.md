# X250: Five checks of the node world failed a product that was right

Found by: about 2,800 fresh seeds on 18c182dd, 317bc529 and 757f1cec. Each seed passes on its own commit with the mended check.

| seeds | what failed | why the check was wrong | what it asks now |
| --- | --- | --- | --- |
| 9100319, 9100439, 1009110073; market 9200216, 9210031 | `schedule apply` warned that it could not compare the awards with the offers. | That was true: a node had fallen silent, could not confirm its record, or waited for the catalog. The check knew only of a node that had died. | No such warning in a calm. |
| 9100622 | A target in a calm was not accepted. | The world's operator drew a node that had been added, and not yet started, five times running. | The same. The operator's retry goes to another node. |
| 1009110039 | Commands were sent while every node had a backlog of 3 s. | The coordinator's node had set another pool aside, so [this one's ticks went first](P90-served-pools-waited-in-line.md). They came every 400 ms, and no report had waited longer. | The same, but not of a coordinator whose node serves it first. |
| 9110124 | A pool with no unit said `short`, and then delivered. | Its only unit joined it 3 s later, which the check allows for. But it took the unit's last power for its former pool as the joining. | The same, from the first power that the new pool steers. |
| 4009120036 | An owner was stated more energy than it had given. | A restore had ended a prequalification test. The world asked the running nodes about that, and in a blackout took the unit's power for the test's again. | The same. The world remembers that the test has ended. |
