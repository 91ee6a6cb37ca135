# N21: One cut link took a shard out, and splits closed makers' connections

Found by: the outside review of 0.4.0.

**One link.** A shard's leader that could not reach the coordinator got no grant for the whole cut. The pool's replicas now name their coordinator when they answer its news, and a leader whom that one has not answered for 4 s hands over to the next replica. Test: `OneCutLinkTest`. Cost: if the catalog moves the lead back during the cut, the shard is out for those seconds again.

**Connections.** A report of a slot that a log did not know closed a link that had said no Hello there. With shards a maker says Hello to one log and reports to others, which may learn of a unit later or never. Such a report is now only dropped, unless it may be from before a restore. Test: `ReportsDuringASplitTest`. This cause was found by reading; the audit's eight cases were not replayed.
