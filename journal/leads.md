# The untried leads of the testers of 0.5.0

A model listed the leads and untested areas that the testers of 0.5.0 had left, and checked them at af902a8e. The verdicts are model-labelled.
Each reproduced lead that breaks a promise has a file in [bugs](bugs/). Leads that the directory `leads` had already reproduced or refuted are omitted. Runs used the real programs as separate processes on loopback.
Each reproduction failed at least twice and passed with its control, unless its row says otherwise. A named test was found by its name or its
journal entry, and was not run again. Paths that start with `fixed/` are in `tests/system/reproductions`.

## Suspected losses, duplicates, leaks and wrong answers

| Directory | Lead | Verdict | Evidence |
|---|---|---|---|
| log, leads | Large levels or dormant state keep segments, and so erased data, beyond 400 MiB. | Reproduced | `large_level_keeps_erased_data.js`: with a level of 430 MiB, a chat stayed for 950 MiB of further log, against 250 MiB without it. `dormant_state_keeps_erased_data.js`: 750 MiB with about 470 MB of dormant inventories. Neither script erases, because an erasure changes no segment. |
| backup, leads | `StashLedger` depends on the account key, which an erasure deletes. | Reproduced | `rebuilt_history_forgets_erased_stash_owner.js`: after a rebuild, a return takes the erased player's deposit without a confirmation. Without a rebuild the totals stay. |
| console | `mint`, `freeze`, `kick` and `return` choose the wrong character from an outdated copy. | Reproduced | `freeze_hits_deleted_character.js`: with a copy under 3 s old, `freeze` and `membership` have status 200 for the deleted character. The other three are refused, and all five get 503 after 4 s. |
| user | `restore --at` under clock skew prints a later time than its cut. | Reproduced | `restore_understates_loss_with_skew.js`: 19 payments from before the first printed time are missing. The second printed time is right. |
| backup, leads | `restore --shard-count 12` writes 8 nodes, and `up` reports a started city. | Reproduced | `restore_leaves_districts_without_node.js`: 4 districts have no partition, without a warning. |
| console | `teleport` with `to` ignores `instance` and `z`, and `mint` without `type` ignores `quantity`. | Reproduced | `console_ignores_arguments.js`: status 200 for all three. |
| console | A return from a holder that lacks the cash has status 409, and the manual says 400. | Reproduced | 409 `INSUFFICIENT_FUNDS` in one run, for a return without a transfer. No script. |
| clients, leads | `Client::inspect` keeps `hidden_items_`, so a new inspection shows a former item. | Reproduced | `cpp_inspection_gets_former_item.js`: only until the answer arrives, and with `is_accessible` false. |
| record | A login that ends as banned or deleted leaves its queue entry, which takes a slot. | Reproduced | `refused_queued_login_takes_slot.js`: the next login waits 10 s in an empty city. `fixed/users/banned_login_holds_player_slot.js` covers only a login that was never queued. |
| game | A late report before a dismount leaves the rider without momentum. | Reproduced | `late_report_drops_momentum.js`: a pause of 120 ms sets the rider back by 5 m. |
| game | `height_margin` saturates at 64 m in a high ramp jump. | Reproduced | `high_ramp_jump_is_refused.js`: corrected at z = 92 above a ramp of 29 m. |
| game | A ground that an edit raises by 0.5 to 0.75 m leaves players half sunk. | Reproduced | One run: a player rises onto 0.4 m, can't move at 0.55 m, and walks on sunk at 0.65 and 0.75 m. `levels.md` says to teleport such players, so it breaks no promise. |
| inputs | An NPC's path needs a ceiling of 2.0 m, although a player is 1.8 m tall. | Reproduced | One run of `nimbara level`: straight under 2.0 m, a detour at 1.9 m. The manual states no height. Stairs were not run. |
| inputs | Other editors' copy names lose the collision marker. | Reproduced | One run: `Bush-nocol (1)` and `Bush-nocol2` are solid. The manual promises only Blender's `.001`. |
| inputs | An imported account keeps a quoted final space, a no-break space, or `.0`. | Reproduced | Two runs: each import exits with 0, and the user without the suffix gets a new character. It breaks no stated promise. |
| log, leads | Five voters lose or repeat a change. | Refuted by a run | Two shards of five, with 72 rounds in two runs of two simultaneous kills, pauses or lost disks, always with the leader. 16,085 actions had exact balances, counters and queries, and waited at most 1.8 s. |
| log, leads | Two coupled doors across a border diverge. | Refuted by a run | `couple` of two doors is `wrong_kind`. 478 handlers that changed both doors, 243 swaps of them across the border and 47 couplings to them were exact through 8 kills. |
| log | The copy of a level's chunks fails during failovers and replica moves. | Refuted by a run | 7 applies of 750,000 triangles to two shards, with killed leaders, lost disks and a moved replica. Both districts had each level's height, and each download its hash. |
| scripts, leads | `send_channel_message` misses or repeats members at 2,048. | Refuted by a run | 7 sends reached 2,048 real clients once each, while 24 crossed the border and a node and a leader were killed. 2,049 members give `limit_exceeded`. Arguments of 1,000 bytes give a script error, and reach nobody. |
| scripts, leads | Indexes are wrong after an upgrade. | Refuted by a run | The backup of the 0.5.0 fixture was restored: its index had the 26 exported records in order, also after a change of each. An upgrade in place was not run, because no executable of 0.5.0 was available. |
| scripts, leads | Every edit and leader change restarts the fill of an index. | Reproduced | One run without a control: with 300,000 records and an edit or a killed leader every 4 s, the fill never passed 32%. It then completed, and the three checked types had exact pages. So it delays queries, and gives no wrong answer. |
| console | `unban` and `allowlist` are confirmed before a further character has them. | Refuted by a run | With the shards' link cut, the second character's login succeeded after status 200 of either, and a removal stayed at 202 while that character could act. |
| clients, leads | The queue loses its order under faults. | Refuted by a run | Two runs with 40 logins kept the exact order and the limit, under kills and pauses of leaders and nodes, and of gateways. Each failover of shard 0 stops the queue for 5.0 to 5.6 s, so failovers at shorter intervals stop it altogether. |
| clients, record | A frame has a link in one direction only. | Refuted by a run | At a border and at a corner, with delayed and stalled feeds, no complete view of 41,639 frames had one. 1,615 such links were in frames with `is_view_incomplete`, which `protocol.md` states. |
| record | Area events become the gap flag after a cut of 0.8 or 4 s. | Refuted by a run | Four listeners got all 432 events once, without a flag, across six cuts. |
| record | Changes of memberships and gateways raise gap flags without a fault. | Refuted by a run | 30 players made 600 changes of membership, with resets of their connections, and got all 364 area events without a flag. |
| record | A loan hides a change from views for 2 s during a migration. | Refuted by a run | A bystander saw each of 348 changes of a borrowed character within 61 ms, across 12 migrations. The CPUs were not overloaded, as they were in the report. |
| clients, leads | A posture is lost if the client lacks the object in that frame. | Refuted by a run | 36 returns from another instance or a distance, with a stalled downlink or feed, all had the posture. |
| game | A client is told a clock rate of 1 while its partition is slow. | Refuted by a run | With 1,000 slow timers it was told 0.109 to 0.111, and moved at 0.111. A single step of over 1 s was not produced: `fixed/game_rules/dense_mesh_hangs_nodes.js` covers its cause. |
| game | Zone handlers are lost under time dilation. | Refuted by a run | All 20 ran once and in order. During the overload only one ran per 7 s. |
| backup | 13 of the demo's pedestrians stand still. | Refuted by a run | The 7 of 8,040 that stood for 40 s were all at the park's sights, where the demo's script lets visitors wait. |
| leads | A deposed leader answers a query after a failed transfer. | Settled by an existing test | `SessionTest.ServesAfterFailedTransferOnlyOnceEarlierProposalsAreApplied`. `query_overtakes_action_after_failed_transfer.js` passed in one run. |
| log, leads | A key lookup of a lost record is no dependency for the fence. | Settled by an existing test | `ForcedRecoveryTest.KeyLookupOfALostRecordIsAGap` |
| console | After a forced recovery, a repeated key returns `OK` for a lost operation. | Settled by an existing test | `fixed/console/recovery_keeps_key_of_lost_order.js` |
| inputs | `erasures.txt` has the mode 0644. | Settled by an existing test | `ErasureListTest.WritesAPrivateFileWithTheCity` |
| inputs | A line of `erasures.txt` with a short checksum is accepted. | Settled by an existing test | `fixed/erasure/truncated_erasure_list_is_accepted.js` |
| clients, leads | The C client cuts an event's name at a NUL byte. | Settled by an existing test | `fixed/clients/c_event_name_is_cut_at_nul.js` |
| clients | `steering` is empty for the member that steers a cycle. | Settled by an existing test | `fixed/clients/steering_is_empty_in_cycle.js` |
| backup, console | Clock steps and `--keep` lose restorable times or revive erased users. | Settled by an existing test | `ListedTimesTest.AreRestorableAfterDamageClockStepsPruningAndConsoleOutages` and `fixed/erasure/clock_step_revives_erased_user.js` |
| backup | Rolling restarts, join tokens and revocations were not tested. | Settled by an existing test | `OperatorTest.RollingRestartKeepsEverySessionAndTheWholeHistory`, `MachinesTest.InvalidJoinTokensAreRefusedWithTheirCause` and `fixed/operations/revoke_reaches_other_shard.js` |
| game | Bags with contents were only read. | Settled by an existing test | `TradeTest.PartnerCannotEmptyTheRequestedBag`, and the bags of `fixed/returns`. These cover trades and returns, not every action. |
| review, leads | `LevelLoader::finish_decoding` never retries after an error. | Refuted by reading only | It still retries only at the next definition. But it decodes chunks that were fetched by their hashes, so a retry would fail alike. |
| review | `DownloadServer::Response` retains a replaced level. | Refuted by reading only | It does so only until its download ends or a write times out, and a gateway has at most 256 downloads. |
| inputs | The play page's shader reads only the first UV set. | Not tried | By reading it still does. It affects only textures. |

## Other leads: outages, waits and costs

| Directory | Lead | Verdict | Evidence |
|---|---|---|---|
| stress | A migration wakes inventories faster than they become dormant, up to the limit that refuses logins. | Reproduced | `migration_refuses_logins.js`: with 5,400 inventories of 0.8 MB, 16 and 2 of 60 logins failed in two runs, some with "the city is full". Others waited up to 29 s, against 94 ms without the index. |
| console | While any district is down, every `trace` and `return` with `transfer` gets 503. | Reproduced | `stopped_district_blocks_return_by_transfer.js` |
| scripts | A page of a type with 250 fields takes the handler's CPU limit. | Reproduced | `wide_type_page_exceeds_cpu_limit.js`: the query alone ends as a script error in 16 of 30 calls. |
| stress | A level near 512 MiB was not tried. | Refuted by a run | 430 MiB applied in each of four runs. |
| clients | Over 70 clients were not run. | Refuted by a run | The run of `send_channel_message` had 2,050. |
| clients, record, user | Actions waited 5 to 17 s after a shard's pause, or on overloaded CPUs. | Not tried | The CPUs were shared. |
| game | `AttackQueue::defer_message` is quadratic, and an enclosed NPC saves a transaction in every step. | Not tried | By reading, the former still scans its queue for each message. |
| stress | A bake crashes the launcher; waiting handlers keep their pages; a queue of 200,000, a full shard and the console's limits. | Not tried | |
| inputs | Two Penlight functions fail in a handler. | Not tried | The manual now excludes libraries that fill a cache in a handler. |
| backup, console, inputs, user, clients | The packages' installation and `Documentation=`, the alerts under Prometheus, the clouds' notices, Draco files and browsers. | Not tried | |
