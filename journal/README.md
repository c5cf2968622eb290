# Journal

Each file in this directory records one design decision or measurement: the problem, every option that was tried
with its numbers, the failures, and the reason for the choice. [bugs/](bugs) has one file for each bug, with its cause
and fix. An entry describes the code at the time of writing, so its paths and figures may be outdated.
The [manual](../docs) describes the present.

## Goals and comparisons

- [Prior art](prior-art.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [10,000 players on one shard](ten-thousand-players.md)
- [A mass login on one shard](mass-login.md)
- [The baseline, and the goals that it misses](baseline.md)
- [Comparing with Colyseus and Valkey](peer-comparison.md)
- [The starting point for the speed work](starting-figures.md)
- [Figures of each release](speed-figures.md)
- [The festival, measured against the baseline](festival-figures.md)
- [Steering, plazas and slow machines](harder-loads.md)
- [Phase of the ticks, source of the feed, encoding of rows](trade-offs.md)
- [The servers' CPU, and the misses that remain](server-cost.md)
- [The festival's memory](server-memory.md)
- [What the fixes of 0.4.0 cost in the festival](cost-of-fixes.md)
- [The festival on separate machines](separate-machines.md)
- [Districts on separate machines](scaling.md)
- [Figures of versions 0.2.0 and 0.3.0 on separate machines](scaling-figures.md)

## Consensus and storage

- [Fast elections without needless ones](raft-elections.md)
- [The Raft core's interface and flow control](raft-replication.md)
- [Restarts from an old or empty disk](raft-verification.md)
- [The replica's driver: checkpoints, connections and the dump](replica-driver.md)
- [Segment files](segment-files.md)
- [The log alone: throughput and commit latency](log-throughput.md)
- [A replica's sockets and TLS](peer-writes.md)
- [Moving the leadership off a slow machine](slow-leader.md)
- [Mixing two releases in one cluster](rolling-upgrade.md)
- [A recovered shard verifies the cut instead of repairing it](forced-recovery-verifies-cut.md)
- [A shard saves the position of what it has read](observations.md)

## State machine and feed

- [The authority state machine](state-machine.md)
- [The cost of applying a movement row](apply-cost.md)
- [Movement rows: motion blocks and implied steps](motion-blocks.md)
- [Stable keys and packed columns for movement](stable-columns.md)
- [What a slot costs the leader](leader-cost.md)
- [What the feed costs the leader](feed-fan-out.md)
- [Resuming the feed](feed-resumption.md)
- [Late or wrong views under overload](overloaded-views.md)
- [A feed from followers](hedged-feed.md)
- [Taking the input relay and the feed off the apply thread](replica-stages.md)
- [The apply thread with 10,000 players](leader-at-full-size.md)
- [What remains on the apply thread, and why four shards were slower](apply-per-change.md)
- [A leader commits first, and logins are sent once](commit-first.md)
- [Why snapshots saturated the feed](feed-overload.md)
- [Dormant objects](dormant-objects.md)
- [Records and indexes](records-and-indexes.md)
- [Import, erasure and world fields](import-and-erasure.md)
- [A quorum orders the assignments of world fields](world-field-versions.md)
- [The city of an erasure](erasure-city.md)
- [Timings of the features of 0.5.0](feature-timings.md)
- [Removing tombstones](tombstone-removal.md)
- [Bounded work: messages, grants, snapshots and sizes](bounded-work.md)

## Simulation

- [The cost of a step](step-loop.md)
- [Stepping NPCs before the slot](early-steps.md)
- [Saving what decides the next step](motion-state.md)
- [When an action runs, and how its parties meet](immediate-actions.md)
- [Inputs whose handoff misses the step](overdue-actions.md)
- [Planning partitions](partition-planning.md)
- [Interiors: partitions by instance, and instances at run time](interiors.md)
- [The node pool](node-pool.md)
- [Time dilation](time-dilation.md)
- [Detecting a failed simulation node](failure-detection.md)
- [Moving players off a slow simulation node](slow-nodes.md)
- [How long shared machines stay slow](slow-episodes.md)
- [Feedback loops under overload](overload-loops.md)
- [Requests that are sent once](send-once.md)
- [Overload slows the clock](overload-control.md)
- [A backlog of actions slows the clock before any is refused](action-overload.md)
- [One fair queue per node](admission.md)
- [One ranking for a shard's leader](leader-ranking.md)
- [Restarting every process, and losing a site](restarts-and-sites.md)

## Districts

- [Moving groups and messages between shards](shard-transfers.md)
- [Loans: a distant transaction borrows state, not bodies](loans.md)
- [Key claims](key-claims.md)
- [Which shard has a door](door-ownership.md)
- [One view from the feeds of several shards](merged-feeds.md)
- [A leader that lacks only the other shards](isolated-shard-leader.md)
- [What has to wait for a stopped district](waits-for-stopped-districts.md)

## Gateways and views

- [When a gateway sends frames](gateway-rounds.md)
- [View updates that were lost to late steps](late-steps.md)
- [Gateways by area inside a shard](gateway-areas.md)
- [Dividing the city among gateways](gateway-scale-out.md)
- [Gateway threads](gateway-threads.md)
- [Writer threads for frames](frame-writers.md)
- [One mirror for a gateway's threads](gateway-workers.md)
- [A mirror whose work follows the changes](uniform-rows.md)
- [What a client costs a gateway](gateway-profile.md)
- [Action notices](action-notices.md)
- [When a gateway reads its players](player-reads.md)
- [Selecting and encoding a client's updates](view-encoding.md)
- [Views as layered streams of shared bytes](layered-streams.md)
- [Views that are complete, or say that they are not](complete-views.md)
- [Views as deltas between shared snapshots of tiles](view-deltas.md)
- [Views as bit masks over shared blocks](view-blocks.md)
- [Delivering events once](event-delivery.md)
- [An event's audience needs proof, and a timeout is none](event-audiences-need-proof.md)
- [Log positions order an event against a membership](event-audiences-by-log-position.md)

## Network and clients

- [Transport](transport.md)
- [A faster tick, direct TLS records and UDP](tick-rate-and-transport.md)
- [TLS handshakes of players](tls-handshakes.md)
- [Join tokens, revocation and wss://](machine-credentials.md)
- [Real packet loss](real-packet-loss.md)
- [A second connection for lossy players](redundant-connections.md)
- [When a client switches gateways](gateway-switching.md)
- [Leaving a slow or silent gateway](slow-gateways.md)
- [Control loops of gateways and clients](gateway-control-loops.md)
- [One placement controller](placement-controller.md)
- [An attempt to break the redesigns of 0.5.0](redesign-review.md)
- [The TypeScript client](typescript-client.md)
- [The C interface and the installed SDK](c-interface.md)
- [The play page](play-page.md)
- [The play page in 3D](play-page-3d.md)
- [The game page in a deployed city](client-files.md)
- [Extrapolation and corrections](extrapolation.md)
- [Voice](voice.md)

## Game rules, worlds and scripts

- [Stacks, damage and staff commands](roleplay-rules.md)
- [Several characters per user, and a cap on players](player-slots.md)
- [One row for each user](user-rows.md)
- [Replacing a session](session-replacement.md)
- [What a trade's consent covers, and who may fill a queue](trade-consent.md)
- [Keeping a character behind a wall](line-of-sight.md)
- [Validating reported poses](pose-reports.md)
- [World files](world-files.md)
- [Importing a level](level-import.md)
- [Baking a navmesh](level-navigation.md)
- [Storing and distributing levels](level-storage.md)
- [The geometry library](level-geometry-library.md)
- [Dense collision meshes](dense-meshes.md)
- [Movement on a level](level-movement.md)
- [Wandering NPCs on a level](wandering-on-levels.md)
- [Checking levels and combat](checking-levels.md)
- [Rewinding the target of an attack](rewound-attacks.md)
- [`apply` has a completion point](edit-completion.md)
- [Saved fields across edits](field-history.md)
- [Script sandbox](script-sandbox.md)
- [Scripts across owners](script-ownership.md)
- [A handler call stays in the object that it concerns](handler-calls.md)
- [Failed handlers](failed-handlers.md)
- [Handlers that wait](waiting-handlers.md)
- [A write to an assigned table is saved, or is an error](assigned-tables.md)

## Operations

- [Local launcher](launcher.md)
- [A self-contained package](packaging.md)
- [A login service without shared state](login-service.md)
- [Live map](live-map.md)
- [The console: one API, bearer tokens, and state from the history's copy](console.md)
- [Idempotency keys across a crash of the console](idempotency-keys.md)
- [The console's state in the log, and a second console](console-in-the-log.md)
- [The history index](history-index.md)
- [A provisional history while a district is down](provisional-history.md)
- [Bounding the history](history-size.md)
- [Returning goods](returning-goods.md)
- [Staff confirm a return, and the history states only facts](confirmed-returns.md)
- [A consistent backup without a pause](backup-cut.md)
- [Backups by default, and in a bucket](backups-by-default.md)
- [Every listed time can be restored](restorable-times.md)
- [Changing the shard count](changing-the-shard-count.md)
- [Bans, pending operations and cursors in a restore](restoring-staff-state.md)

## Testing and the source tree

- [Source layout](source-layout.md)
- [Testing the manual with a new reader](manual.md)
- [What CI runs, and how long it takes](continuous-integration.md)
- [The whole-system simulator](deterministic-simulator.md)
- [Simulating several shards](simulating-districts.md)
- [Sweeps of rules version 3](sweeps-of-rules-3.md)
- [Tests on real processes](process-tests.md)
- [Fuzzing, and the nine reported failures](fuzzing.md)
- [What the code assumes about its libraries](library-assumptions.md)
- [Limits and checks that had been loosened](loosened-limits.md)
- [Reports that were seen once](suspected-bugs.md)
- [The untried leads of the testers of 0.5.0](leads.md)
- [Weakened checks and replaced tests](weakened-checks.md)
- [What the fixes since 0.5.0 cost](festival-after-0.5.0.md)
- [The checks of release 0.6.0](release-checks-0.6.0.md)
- [The last outside check of 0.6.0](final-record-0.6.0.md)
- [The independent audit](independent-audit.md)
- [Game timers in the audit](audit-game-timers.md)

## Load generator and checker

- [Load generator](load-generator.md)
- [The roleplay evening](roleplay-evening.md)
- [Fault injection in the benchmark](fault-injection.md)
- [Process timings, and one script per machine](process-timings.md)
- [Turning the promises into checks](checker-definitions.md)
- [The checker's timeline](checker-timeline.md)
- [Checking a city of several shards](checking-districts.md)
- [Checking a rehearsal where its evidence lies](distributed-check.md)
- [Checking a scripted trade](scripted-trade.md)
- [The excuse of a rate-limited client](slow-reader-excuse.md)
- [Scenario results that had no explanation](unexplained-scenario-results.md)
