# A fleet of direct links

**The question.** When all of the brief's 60,000 units have TLS links of their own, are they back within 30 s of a dead site's return, and of a moment at which all dial again?
They have 120,000 links. Under a limit of 20,000 open files that takes nine nodes and eight simulators, and a storm of handshakes would measure one machine's shared cores.
The smallest cluster has 4 vCPU for each of those. The recipe is `rig/drill/recipes/direct-links.yaml`, run by [`rig/machines`](../../rig/machines/README.md).
