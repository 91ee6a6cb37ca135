# Judging a target for as long as it stands

## The problem

A target was judged once. With one target a minute, a fleet that was derated after 16 s stayed short for 29 s with no notice. A restart of all nodes dropped the target,
and the status said that all was well. By the code, revision 65,535 dropped it too, and a ramp to zero that began before a long deadline got the target judged against the ramp's aim.

## Options for the lapse

| | against |
| --- | --- |
| Warn when the best estimate leaves the corridor for long | The estimate is wrong exactly when units are silent, so misses stay silent. |
| Judge the old target anew each period, as if it had been sent again | A lapse that begins just after a proof is told up to a period plus a deadline later. It also misses a trip under fresh targets that are each reached late. |
| **No deadline passes without a proof of power inside the corridor, or a warning** | A lasting shortfall is told every 3.4 s. |

The third needs no idea of when a lapse began: it began after the last proof. One warning for each lapse looked tidier, and is wrong. A doubt can last for 20 s, with the
true lapse beginning at 15 s, and the operator is owed a notice near that time. The repeats also keep the size current. Clients drop repeats of (epoch, kind), so each carries a number.

The coordinator proves once a second and passes the time on, so followers ask their own planners only when it is gone. In 100 seeds with targets that stand for 15 s, 36 lapses were owed a notice, and all got it.

## What it costs

In a drill with nine lost coordinators, 37 of 125 targets with a notice had it from this rule alone. Twenty of those came from a node that was cut off, about a target that had long been replaced. Such a node now
stops once a unit reports the next epoch. It still gives its verdict on targets that were open when it was cut off. Keeping quiet there too would remove most needless notices of a partition, but it would be a bet
that the other side lives until the deadline, and promise 3 asks for one watcher only.

The audit found two faults that the unit tests had not. Followers tick first, so their `unconfirmed` always reset the coordinator's timer, and its better `short` was never said: its repeats now go
300 ms ahead. And a proof that was nearly a deadline old ended a warning just as the next began, so an alarm flapped: only a fresh proof, or two quiet deadlines, end one now.

## After a restart of all

Following the target again would deliver more. But only wall clocks could say that it is not days old, and moving batteries for a dead target is the worse mistake. It is dropped, and told as `short`.

## Good news

`met` and `restored` are not logged. They would add an entry for each target, a node of 0.3.0 would stream them to its clients as an unknown kind, and the record already shows what was delivered.

## Starting again

An operator that restarted at seq 1 was told `accepted` for old targets, and one huge seq locked a pool for ever.

| | against |
| --- | --- |
| Refuse large gaps | Timestamps make good seqs, and no limit tells a mistake from a day's outage. |
| A flag or a command | Today's clients never send it, and somebody must be awake. |
| Take any seq after a silence | A stale target that was stuck on the way would be followed. |
| **A silence, and three rising seqs at the operator's period** | Costs 10 s of targets. |

I took it that stale targets come alone or in a burst. They do not, and [the rule was withdrawn](order-of-targets.md). A repeat of an old target is still `accepted`, since a retry must learn its epoch, but it is marked, and a client
that took it for new gets a notice.

## Settings at their ends

`EverySettingWorksTest` runs each setting at both ends through a failover. With a deadline of 1 s, 22 of 24 targets were reached and none could be shown to be, so the least is now 2 s. With a fence of 3 s
a target is now held until the wait ends. At a period of 500 ms, 76 of 80 were reached and 39 shown: reports come no faster than targets then. That stays allowed, since the notices are true.
