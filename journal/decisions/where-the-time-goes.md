# Where the time goes at full size

## The question

**When 1,500,000 units in 1,000 pools run on the nine machines that the manual prescribes, what makes targets late: busy machines, a few slow ones, or waiting?**
One machine cannot say. The nodes alone need 40 to 60 cores, and the simulators 20 more.
The smallest cluster that answers it has those nine nodes, eight simulators (one of six once starved) and the operator, with 8 vCPU each.
