# Packages in layers, and names that explain themselves

A design review of 0.7.0 found the code hard to take over, although the borders between modules were sound. `dispatch` had 118 classes in one package,
`catalog` 81, `replication` 68 and `planner.control` 64. Four groups of packages formed cycles. 52 files in `core/` imported `edge/input`, which stood above them by its name.
62 class names occurred more than once, and many were metaphors that meant nothing without their comment, such as `Understudy`, `Relief` and `Steward`.

## What was done

Each of those packages became a stack of layers with one job each, and `edge/input` became `common`. 394 classes moved, and 230 were renamed.
The largest package in the five modules of `core/` now has 48 classes. `ArchitectureTest` lists the layers, and allows no cycle among packages.

The layers were read off the compiler's own table of references, in which few pointed upward. Those were mended first:

| Upward reference | Mended by |
| --- | --- |
| Twenty classes of `dispatch` took `Parts`, a bag of 16 collaborators | Constructor arguments. `PoolReplica` makes the objects of each term. |
| Seven classes of `replication` needed two records inside `RaftLog` | `RaftGroup` and `LogLimits` |
| Three classes each needed one member of a class above them | Moving the member down |
| Two cycles in `settlement` | Moving `Signatures` and `Edition` down |

A script made the move in one commit, from that table of references, since other work was changing the same files until the last minute.
`rig/same-traces` showed that the lab's traces are identical before and after it. The lab runs no Raft log, catalog or record, so there the evidence is the tests and the golden files.

## What it costs

Java has no visibility between a package and the world, so 208 types and 1268 members became public. Only those were widened that another package uses.
The layer rule now does what package privacy did. Without `Parts`, `Coordinator` needed 17 arguments, which shows how many jobs it has and does not lessen them.

## Options that lost

| Option | Why not |
| --- | --- |
| Keep the flat packages, and describe their groups in the manual | Nothing would hold the groups. `Parts` had already tied 19 classes into one cycle. |
| A Maven module for each layer | It needs the same widening, and about 35 more poms. |
| A new word for every metaphor | Comments, the manual and this journal use many of them. Most classes keep their word and gain the noun that it lacked, as in `TargetIntake`. |
| Rename this journal's pages too | They describe the code of their time. Only their links and the names of tests were changed. |

## The quick tests

`./tidewell test --quick` leaves out the test classes that took more than about two seconds. It also leaves out the lab's and the pool worlds' tests, whose classes share their runs, so that whichever comes first pays for all.
From a fresh clone on three cores of a busy machine, it built everything and ran 3,005 test cases in 147 s. About 900 of those are checks of pages.

## Old and new names

Older pages of this journal use the names on the left. All are under `tidewell`. A class that only moved is not listed, and a test that is named for its class followed it.
The protobuf messages `Trial` and `TrialEdit` became `Prequalification` and `PrequalificationEdit`. Their fields keep their numbers, so no stored or sent byte changed.

| Was | Is |
| --- | --- |
| `catalog.Areas` | `catalog.edit.AreaParts` |
| `catalog.Attendance` | `catalog.lead.NodePolls` |
| `catalog.Authors` | `catalog.directory.VersionAuthors` |
| `catalog.Bids` | `catalog.edit.BidTotals` |
| `catalog.Buckets` | `catalog.placement.BucketAssigner` |
| `catalog.Bystanders` | `catalog.sync.BystanderNodes` |
| `catalog.Census` | `catalog.directory.NodeCensus` |
| `catalog.Certainty` | `catalog.lead.LogCertainty` |
| `catalog.Codec` | `catalog.directory.CatalogCodec` |
| `catalog.Contents` | `catalog.directory.CatalogContents` |
| `catalog.Coordinators` | `catalog.placement.CoordinatorBalancer` |
| `catalog.Dating` | `catalog.change.EffectiveDates` |
| `catalog.Differences` | `catalog.change.RowDifferences` |
| `catalog.Doubt` | `catalog.lead.LeaderDoubt` |
| `catalog.Draft` | `catalog.change.CatalogDraft` |
| `catalog.Follower` | `catalog.sync.DirectoryFollower` |
| `catalog.Founders` | `catalog.placement.FounderChooser` |
| `catalog.Handover` | `catalog.placement.ShardHandover` |
| `catalog.Health` | `catalog.placement.GroupHealth` |
| `catalog.Hearing` | `catalog.lead.RequestAttempt` |
| `catalog.Leftovers` | `catalog.hosting.LeftoverLogs` |
| `catalog.Loads` | `catalog.placement.NodeLoads` |
| `catalog.Minutes` | `catalog.change.RecordedChanges` |
| `catalog.OnlyVoters` | `catalog.hosting.OnlyVoterCheck` |
| `catalog.Origin` | `catalog.directory.ClusterOrigin` |
| `catalog.Overtaking` | `catalog.lead.LateChangeGuard` |
| `catalog.Past` | `catalog.change.PastRows` |
| `catalog.Post` | `catalog.sync.CatalogSender` |
| `catalog.Ratings` | `catalog.edit.RatingCheck` |
| `catalog.Rebuild` | `catalog.lead.CatalogRebuild` |
| `catalog.Requests` | `catalog.edit.RequestHandler` |
| `catalog.Spellings` | `catalog.edit.SpellingCheck` |
| `catalog.Splits` | `catalog.placement.ShardSplitter` |
| `catalog.Steward` | `catalog.lead.Reconciler` |
| `catalog.Tally` | `catalog.change.RequestTally` |
| `catalog.Transfers` | `catalog.placement.UnitTransfers` |
| `catalog.TrialEditor` | `catalog.edit.PrequalificationEditor` |
| `catalog.Uptake` | `catalog.change.ChangeUptake` |
| `catalog.Wait` | `catalog.hosting.WaitForPerson` |
| `desk.fleet.TrialRoutes` | `desk.fleet.PrequalificationRoutes` |
| `dispatch.Acceptance` | `dispatch.verdict.DurableAcceptance` |
| `dispatch.Backlog` | `dispatch.overload.ReportBacklog` |
| `dispatch.Batches` | `dispatch.reports.ReportBatches` |
| `dispatch.Beat` | `dispatch.lead.TargetBeat` |
| `dispatch.Breaks` | `dispatch.verdict.ReportBreaks` |
| `dispatch.Cadence` | `dispatch.overload.TickCadence` |
| `dispatch.understudy.Checkpoint` | `dispatch.replay.PlannerCheckpoint` |
| `dispatch.Checkpointing` | `dispatch.planning.CheckpointKeeper` |
| `dispatch.Clients` | `dispatch.links.LinkedClients` |
| `dispatch.Commander` | `dispatch.links.CommandSender` |
| `dispatch.ControlRoom` | `dispatch.lead.ControlRoomOrders` |
| `dispatch.understudy.Cue` | `dispatch.replay.PlannerInput` |
| `dispatch.Dating` | `dispatch.fence.PeerTimeConverter` |
| `dispatch.Due` | `dispatch.fence.DueTime` |
| `dispatch.notices.Episode` | `dispatch.notices.AlarmEpisode` |
| `dispatch.Estimating` | `dispatch.planning.PlannerStarter` |
| `dispatch.Forwarder` | `dispatch.peers.TargetForwarder` |
| `dispatch.Groups` | `dispatch.peers.SiblingGroups` |
| `dispatch.Heirs` | `dispatch.state.HeirShards` |
| `dispatch.Inheritance` | `dispatch.planning.ShardInheritance` |
| `dispatch.Intake` | `dispatch.lead.TargetIntake` |
| `dispatch.Isolation` | `dispatch.lead.IsolationWatch` |
| `dispatch.Judge` | `dispatch.verdict.PoolJudge` |
| `dispatch.Lack` | `dispatch.status.LackOfCover` |
| `dispatch.Lingering` | `dispatch.status.LingeringLack` |
| `dispatch.Messages` | `dispatch.host.ZeroCopyParser` |
| `dispatch.Metronome` | `dispatch.overload.TickLength` |
| `dispatch.Offers` | `dispatch.reports.RelayOffers` |
| `dispatch.notices.Outlet` | `dispatch.notices.NoticeOutlet` |
| `dispatch.Peers` | `dispatch.peers.ReplicaPeers` |
| `dispatch.understudy.Practice` | `dispatch.replay.PracticeTakeover` |
| `dispatch.Quality` | `dispatch.status.MeterSumQuality` |
| `dispatch.ReadAhead` | `dispatch.state.RowPrefetch` |
| `dispatch.Reception` | `dispatch.reports.ReportReception` |
| `dispatch.Refusals` | `dispatch.verdict.RefusalWatch` |
| `dispatch.Relays` | `dispatch.reports.PendingRelays` |
| `dispatch.Relief` | `dispatch.overload.LoadShedder` |
| `dispatch.Reminders` | `dispatch.links.SlotReminders` |
| `dispatch.notices.Repeats` | `dispatch.notices.RepeatNumbers` |
| `dispatch.Replacement` | `dispatch.overload.TargetReplacement` |
| `dispatch.Rest` | `dispatch.planning.PoolRest` |
| `dispatch.notices.Restoration` | `dispatch.notices.AwaitedRestorations` |
| `dispatch.Running` | `dispatch.RunningParts` |
| `dispatch.understudy.Script` | `dispatch.replay.PlannerInputLog` |
| `dispatch.shares.Sharing` | `dispatch.shares.ShardAllocator` |
| `dispatch.Standbys` | `dispatch.overload.StandbyPolicy` |
| `dispatch.StatedDoubt` | `dispatch.records.RecordDoubt` |
| `dispatch.Strain` | `dispatch.overload.CpuStrain` |
| `dispatch.Succession` | `dispatch.lead.SuccessionWait` |
| `dispatch.Summaries` | `dispatch.reports.PeerSummaries` |
| `dispatch.Surroundings` | `dispatch.host.ReplicaEnvironment` |
| `dispatch.notices.Tardiness` | `dispatch.notices.TickLateness` |
| `dispatch.Thinning` | `dispatch.overload.ReportThinning` |
| `dispatch.Ticks` | `dispatch.overload.ReplicaTicks` |
| `dispatch.Triage` | `dispatch.overload.PoolTriage` |
| `dispatch.TrialPlanner` | `dispatch.planning.PrequalificationPlanner` |
| `dispatch.TrialRun` | `dispatch.planning.PrequalificationRun` |
| `dispatch.Turn` | `dispatch.overload.TriageTurn` |
| `dispatch.Uncommitted` | `dispatch.state.UncommittedEntries` |
| `dispatch.understudy.Understudy` | `dispatch.replay.ReplayingPlanner` |
| `dispatch.Unfollowed` | `dispatch.planning.UnfollowedPart` |
| `dispatch.notices.Watchdog` | `dispatch.notices.NoticeWatchdog` |
| `dispatch.Wholeness` | `dispatch.status.SumWholeness` |
| `drill.campaign.Tally` | `drill.campaign.CampaignTally` |
| `lab.Tally` | `lab.ScoreTally` |
| `node.runtime.Agenda` | `node.runtime.JobAgenda` |
| `node.pool.Bulletin` | `node.pool.NoticeBulletin` |
| `node.oncall.Diagnosis` | `node.oncall.ClusterDiagnosis` |
| `node.runtime.Headroom` | `node.runtime.JobHeadroom` |
| `node.pool.Life` | `node.pool.ReplicaLife` |
| `node.api.Lookout` | `node.api.RemotePoolWatchdog` |
| `node.runtime.Pace` | `node.runtime.WritePace` |
| `node.Partners` | `node.MajorityPartners` |
| `node.Parts` | `node.OpenedParts` |
| `node.peer.Peers` | `node.peer.NodePeers` |
| `node.pool.Pile` | `node.pool.ReportPile` |
| `node.Practising` | `node.TakeoverWarmUp` |
| `node.pool.Premises` | `node.pool.SharedPoolServices` |
| `node.pool.Sighting` | `node.pool.ReplicaSighting` |
| `node.peer.Strangers` | `node.peer.StrangerFilter` |
| `node.runtime.Tally` | `node.runtime.NodeCounters` |
| `node.api.Whereabouts` | `node.api.PoolFinder` |
| `planner.control.Absentees` | `planner.survey.UnreachableUnits` |
| `planner.control.Allotment` | `planner.survey.AreaAllotment` |
| `planner.control.Answer` | `planner.steer.TierResponse` |
| `planner.Approach` | `planner.verdict.TargetApproach` |
| `planner.control.Areas` | `planner.survey.AreaLimiter` |
| `planner.control.Blindness` | `planner.survey.BlindnessWatch` |
| `planner.Census` | `planner.figures.PoolCensus` |
| `planner.control.Claim` | `planner.survey.AreaClaim` |
| `planner.control.Clearance` | `planner.steer.AimClearance` |
| `planner.control.Course` | `planner.steer.PowerCourse` |
| `planner.control.Cover` | `planner.survey.FailureCover` |
| `planner.estimate.Custody` | `planner.estimate.SplitCustody` |
| `planner.Diagnosis` | `planner.figures.UnitDiagnosis` |
| `planner.estimate.Doubt` | `planner.estimate.EstimateDoubt` |
| `planner.control.Draft` | `planner.split.TierDraft` |
| `planner.control.Drift` | `planner.steer.TierDrift` |
| `planner.control.Duties` | `planner.steer.TierDuties` |
| `planner.proof.Envelope` | `planner.proof.PowerEnvelope` |
| `planner.estimate.Episode` | `planner.estimate.StepEpisode` |
| `planner.estimate.Exam` | `planner.estimate.FollowingExam` |
| `planner.control.Examining` | `planner.split.ExamLoads` |
| `planner.estimate.Fetch` | `planner.estimate.UnitPrefetch` |
| `planner.control.Fill` | `planner.split.WaterFill` |
| `planner.control.Hedge` | `planner.steer.TripHedge` |
| `planner.Hindsight` | `planner.verdict.HindsightEstimate` |
| `planner.estimate.Identity` | `planner.estimate.DeviceIdentity` |
| `planner.estimate.Incident` | `planner.estimate.LossIncident` |
| `planner.Lapses` | `planner.verdict.CorridorLapses` |
| `planner.control.Leeway` | `planner.survey.SetpointLeeway` |
| `planner.control.Lever` | `planner.steer.TierLever` |
| `planner.proof.Margins` | `planner.proof.ProofMargins` |
| `planner.control.Outreach` | `planner.split.UnreachableCommands` |
| `planner.control.Overdrive` | `planner.steer.OverdriveLimit` |
| `planner.control.Pace` | `planner.survey.ReportPace` |
| `planner.control.Paths` | `planner.survey.PowerPaths` |
| `planner.control.Placing` | `planner.survey.RowPlacing` |
| `planner.estimate.Plateau` | `planner.estimate.SettledPeriod` |
| `planner.control.Presumption` | `planner.survey.SilentUnitPresumption` |
| `planner.control.Quotas` | `planner.survey.AreaQuotas` |
| `planner.control.Reachable` | `planner.survey.ReachablePower` |
| `planner.control.Readying` | `planner.split.UnitReadying` |
| `planner.proof.Reckoning` | `planner.proof.ProofReckoning` |
| `planner.estimate.Register` | `planner.estimate.MeterRegister` |
| `planner.estimate.Response` | `planner.estimate.UnitResponse` |
| `planner.control.Restraint` | `planner.split.LastRevisionRestraint` |
| `planner.control.Rhythm` | `planner.survey.RenewalRhythm` |
| `planner.control.Ringing` | `planner.steer.RingingOvershoot` |
| `planner.control.Settling` | `planner.steer.SettlingMargin` |
| `planner.estimate.Shape` | `planner.estimate.KindShape` |
| `planner.Size` | `planner.model.ShortfallSize` |
| `planner.Sizes` | `planner.verdict.ShortfallSizes` |
| `planner.control.Sparing` | `planner.survey.DoubtfulUnitSparing` |
| `planner.control.Split` | `planner.split.TierSplit` |
| `planner.Standing` | `planner.model.CorridorStanding` |
| `planner.Stray` | `planner.model.StrayPower` |
| `planner.proof.Sums` | `planner.proof.ProofSums` |
| `planner.Supply` | `planner.verdict.TargetSupply` |
| `planner.estimate.Tails` | `planner.estimate.UnreadTails` |
| `planner.control.Tally` | `planner.survey.RunningTally` |
| `planner.control.Targets` | `planner.survey.RecentTargets` |
| `planner.proof.Ticks` | `planner.proof.ProofTicks` |
| `planner.control.Trim` | `planner.steer.ForecastTrim` |
| `planner.control.Tuning` | `planner.tuning.SteeringTuning` |
| `planner.estimate.Tuning` | `planner.tuning.EstimateTuning` |
| `planner.estimate.Unasked` | `planner.estimate.UnaskedPower` |
| `planner.estimate.UnitLink` | `planner.estimate.LinkEstimate` |
| `planner.Unrest` | `planner.verdict.UnrestJudge` |
| `planner.control.Unwinding` | `planner.steer.LoadUnwinding` |
| `planner.Withheld` | `planner.model.WithheldByGrid` |
| `protocol.Trials` | `protocol.Prequalifications` |
| `replication.Batches` | `replication.storage.SyncBatches` |
| `replication.Codec` | `replication.model.RaftCodec` |
| `replication.Commons` | `replication.SharedLogServices` |
| `replication.Currency` | `replication.raft.ReplicaFreshness` |
| `replication.Deadlock` | `replication.raft.QuorumDeadlock` |
| `replication.Engine` | `replication.raft.RaftEngine` |
| `replication.Extent` | `replication.storage.FileExtent` |
| `replication.Inventory` | `replication.storage.SharedFileInventory` |
| `replication.Leftovers` | `replication.storage.LeftoverAppends` |
| `replication.Lineage` | `replication.raft.LogLineage` |
| `replication.Loans` | `replication.raft.EntryLoans` |
| `replication.Messages` | `replication.model.RaftMessages` |
| `replication.Outlet` | `replication.model.EnvelopeOutlet` |
| `replication.Patience` | `replication.liveness.SilenceLimit` |
| `replication.Post` | `replication.model.EnvelopeSender` |
| `replication.Presence` | `replication.liveness.NodePresence` |
| `replication.Pulse` | `replication.liveness.FailureDetector` |
| `replication.Reads` | `replication.raft.PendingReads` |
| `replication.Recovery` | `replication.storage.LogRecovery` |
| `replication.RollCall` | `replication.raft.RestartRollCall` |
| `replication.Ropes` | `replication.model.ProtobufRopes` |
| `replication.Sleeper` | `replication.liveness.OnDemandTicker` |
| `replication.StandIn` | `replication.raft.StandInVoter` |
| `replication.Startup` | `replication.raft.RaftStartup` |
| `replication.Store` | `replication.storage.LogStore` |
| `replication.Stored` | `replication.storage.StoredState` |
| `replication.Sweeper` | `replication.storage.SharedFileSweeper` |
| `replication.Tail` | `replication.storage.LogTail` |
| `replication.Tie` | `replication.liveness.PeerTie` |
| `replication.Ties` | `replication.liveness.PeerTies` |
| `replication.Watchdog` | `replication.raft.SilenceWatchdog` |
| `replication.Word` | `replication.VouchWord` |
| `settlement.ledger.Margins` | `settlement.ledger.LedgerMargins` |
| `settlement.series.Reckoning` | `settlement.series.SeriesReckoning` |
| `settlement.ledger.Roster` | `settlement.ledger.LedgerRoster` |
| `settlement.series.Settling` | `settlement.series.QuarterSettling` |
| `settlement.ledger.Tail` | `settlement.ledger.LedgerTail` |
| `sunspec.Tally` | `sunspec.EnergyTotals` |
