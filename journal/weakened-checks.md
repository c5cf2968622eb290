# Weakened checks and replaced tests

An audit of 0.5.0 listed 14 checks that had become weaker, V1 to V14. This entry gives their state, and a verdict on every change to an
existing test, harness or oracle from e37980da to ae8123c3. It was reviewed by a model that wrote none of the changes. The verdicts come from
reading the code: no replacement test was run without its fix.

## V1 to V14

Ten are strict again, and V3 and V4 in part. V9 and V13 are not, for the reasons below the table. The model that restored V3, V4, V6, V12
and V14, and the rows marked "Restored", also wrote their verdicts, which [another has checked](#changes-since-4ac60779).

| Id | Check | State | What it can still hide |
|---|---|---|---|
| V1 | Chat before a removal from a channel | Strict again | Nothing. The four scripts require the right chat and no gap flag. |
| V2 | Gaps near `leave_channel` in the audit | Strict again | Nothing. Neither a removal nor a join excuses a gap. |
| V3 | Order of a stream's events | Partly restored | Nothing without a fault: `check_run`, the audit and the fault-free runs of `EventAudienceTest` reject any overtaking. During a fault, an event for everybody or for one character overtakes after 2 s, because announcements must reach a player whose district is down; `promises.md` stays narrowed to that. `check_safety` knows no faults, and accepts that in any run. |
| V4 | The client audit | Partly restored | A `rate_limited` after a wait of 2.5 s, whatever the clock's rate and its player's share; `repeatAction` retries it without limit. An earlier one fails, and `--safety-only` is deleted. |
| V5 | Faults that hit a backlog | Strict again | Nothing. The change is reverted. |
| V6 | `full_restart.toml` | Strict again | Nothing. The scenario is back unchanged, and the reclaim of a replica majority has a fault window. It is not part of CI, and [its one run failed](restarts-and-sites.md#a-restart). `OutageTest` has an expected failure for that. |
| V7 | The flood in `runaway_script_test.js` | Strict again | Nothing. The unprivileged flood accepts no refusal. |
| V8 | Slow steps on levels | Strict again | Only a wall, a steep slope, a ceiling or a building near the step excuses it. Every version of the level counts. |
| V9 | The split of a crowd | Still weaker | An unsplit crowd of over 150 players, up to half the mean per node, once that mean exceeds 300. `partitioning.md` states that threshold, and P22 does not. |
| V10 | Entering an event's area | Strict again | Nothing. The tolerance is 50 ms again. |
| V11 | Takeovers in `starvation_test.cpp` | Strict again | Nothing. No heartbeat timeout passes, and each hold is three times the previous one. |
| V12 | An action during an interrupted `apply` | Strict again | Nothing. The city completes the edit, and the action must succeed at once, before the second `apply`. |
| V13 | Light bots in five scenarios | Still weaker | Falling ticks and undecodable rows in nine tenths of the clients. The new `packed_venue.toml` and `teleporting_crowds.toml` use them too. |
| V14 | The speed allowance across leaders | Strict again | Nothing. Only the slots that an object's own partition repeats restore its allowance. |

**V9** can't be restored in the checker alone, which requires exactly the product's documented threshold. Above 300 players per node, the former
threshold made more partitions than the balance needs, each with its handoffs and a log entry per step. Reverting it is a decision about speed at 10,000 players, which
needs that load to measure. Up to 300 per node, the check is the original one.

**V13** was not restored. Those loads exist to exceed one machine's generator, and their runs are already invalid by the bots' lag; none was
tried with full bots. A tenth of the bots still check every row, and the festival, the audits and the simulator have no light bots.

## Changed and replaced tests

| Test | Change | Verdict |
|---|---|---|
| `online_character_in_stopped_district_blocks_user.js` | It required a login during the outage. It now requires the wait and its reported cause, and aborts the first session instead of logging out. | **Weaker.** The reported bug is now the expected result. [Two promises conflict](session-replacement.md#the-limit-and-a-stopped-district), and `users.md` was narrowed. No test has the logout during the outage. |
| `MovementLimits::crosses_level` | It is off for an instance once any definition lacks that instance's level. | Restored. The shard's current level alone counts from 100 steps after its edit, also after a replacement. A body that starts inside a surface is exempt. |
| `is_gathered`, `optional_destinations` in the checker | A member that leaves a group on a level may move to another member. | Restored for actions: the jump needs a triangle, a building or a closed door in the way of the body's core. Other transactions are [excused again](#changes-since-ee7b0b4e). |
| `view_audit.cpp`, first frames | A first frame with a part of a shard passes if it has `is_view_incomplete`. | Restored in part. A flagged first frame must be whole before the first fault and from 5 s after the last. In between, any fault counts as its cause. |
| `view_audit.cpp`, otherwise | It checks presence, groups, and removals in first frames with several shards. | Stricter |
| 32 deleted reproductions | Unit and simulator tests replace them. | Each has one. Four variants got theirs later, as listed below. |
| `forced_recovery_test.cpp` | An object that a surviving transaction with a loan has deleted may be absent after a repair. | Justified by the fix. It reads the product's own `TransferLog::deleted_ids`, so a wrong entry there would excuse a loss. |
| `new_thread_dials_former_replicas.js` | It awaits exactly 3 and then 6 links, instead of sampling again and dividing. | As strict |
| `event_delivery_test.cpp`, `trail_store_test.cpp`, `chat_test.cpp` | Log positions replace join times. Several tests require the event instead of the flag. The flag for an unknown audience comes after 117 s instead of 12 s. | Stricter, or justified by the fix. `RewindingClientGetsNothingFromBeforeItJoined` and `OnlyASignedBoundOrdersAJoinWithoutABarrier` cover the deleted test of a rewinding client. |
| Seven scripts in `fixed/events/`, `event_audience_test.cpp`, `event_oracle.cpp` | No flag passes in place of an event, and none without a fault. | Stricter |
| `event_checks.js`, `event_check.cpp` | A saved barrier orders a membership against another shard's event. | Justified by the fix. They trust the barrier between a removal's sending and its save. |
| The client audit | See V4 and V5. It has the label `timing`, and one more corruption. | Stricter |
| `restore_checks.js` | A restore must remove `membership_version`, and keep every other byte. | Justified by the fix |
| `run.js` (9d64a184) | An expected failure gets three attempts. `three_silent_gateways_delay_input.js` repeats its fault up to eight times instead of two. | Justified. Controls and fixed scripts run once, so no regression passes. It hides that an open bug has become rare. |
| `k41_loan_within_limit_delays_bystanders.js`, `short_overload_refuses_actions.js` | They run with the tests that need an idle machine. | As strict |
| Scripts that moved to `fixed/` | Two comments changed, one of which adds a variant. Besides the first row's script, the others are identical. | As strict |
| `rotation_keeps_leaked_secret.js`, `level_combat_test.cpp`, `user_model.cpp`, `user_race_test.cpp`, `random_run.cpp`, `handler_consistency_test.cpp` | More expectations, operations or workloads | Stricter |
| `health_test.cpp`, `roleplay_rules.cpp`, `packed_level_test.cpp`, `level_movement_test.cpp` | An attack on an offline target is refused, a missing image is an error, and a player below a raised floor rises at once. | Justified by the fixes |
| `action_sender_test.cpp`, `roleplay_test.cpp`, `staff_test.cpp`, `action_checker.cpp`, fixtures | They follow changed records, interfaces and service characters. | As strict |
| `verify_mount` in the checker | The mount of a trailer on a level may be refused as obstructed. | Restored. The refusal needs an obstacle between the trailer and its steering root. |
| `stopped_district_delays_lookup_of_moving_owner.js` | It runs with the tests that need an idle machine, after it exceeded its limit twice beside nine other cities on four CPUs. | The limit is unchanged. It no longer shows slow lookups on a starved machine. |
| `PlayersAtOnePositionWhoCarryEachOtherFallAsFastAsOneAlone`, `HandoffLosesNoStepAtALongRoundTrip` | As first written, they passed without their fixes, according to ac11aac7. | Stricter |
| `run_ctest.sh` | A data race in any process fails `make test`. | Stricter. A direct call of `ctest` no longer halts the servers of `bench_tests` on a race. |

### Variants of deleted scripts

Their bugs were fixed before these tests were written, so no test was seen to fail.

| Script | Variant | Test |
|---|---|---|
| `towed_rider_dismounts_under_ground.js` | `--logout` | `LevelMovementTest.RiderWhoLogsOutInATrailerInsideTheRampStaysAboveIt` |
| `npc_without_health_stops_group.js` | `--tow` | `LevelMovementTest.DriverTowsAnNpcVehicleWithoutHealth` |
| `weapon_change_skips_interval.js` | `--edit` | `CombatTest.IntervalOfAWeaponHoldsAfterAnEditShortensThatOfItsType` |
| `slow_log_keeps_lost_session.js` | `--latency` | `LostSessionTest.EndsAfter45SecondsAtLongRoundTrips` |

## Later changes

Another model that wrote none of them read these.

| Commit | Change | Verdict |
|---|---|---|
| 1f2defd4 | The expected failure of the large loan starves its servers more | Stricter |
| a2719671 | The paused shard's replicas share one CPU | Stricter; its control restarts them without that limit |
| 0a86c3dc | The long-distance runs drain for at least 2.6 s instead of 1.0 s | Reverted, and [replaced by a latency assertion](bugs/late-private-state.md). |
| a9019987 | Two suppressions for ThreadSanitizer | **Weaker.** They hide any race through `ASN1_STRING_cmp`, and a wrong unlock of a `std::timed_mutex`. |
| 8404c0ba | The level fuzzer's seed has all of its images | As strict |

## Changes since 4ac60779

A model that wrote none of them read every change to an existing test, harness or oracle from 4ac60779 to fb288bd8, and compared the
testers' scripts with their copies. It ran no test.

| Test | Change | Verdict |
|---|---|---|
| `two_slow_nodes_exchange_takeovers.js` | After three runs on saturated CPUs had waited 6.1 to 7.3 s, its limit rose from the tester's 5 s to 15 s. It also limits the takeovers to 10, and no longer needs an idle machine. | Restored: the limit is 5 s again, on an idle machine, after [a fix of the waits](bugs/inputs-wait-behind-grants.md). |
| `harness/npc_steps.js` | After an NPC had gained 6 steps in one run, 600 containers keep both NPCs in one partition. The product was unchanged. | Still **weaker**. The containers were removed after [a fix of the lost steps](bugs/takeover-adds-npc-step.md), and [have returned](#changes-since-ee7b0b4e). |
| `retired_node_causes_false_failure.js` | Deleted after it had failed once in about 20 runs. `RetiredNodeTakesNoReplacementFromAFailedOne` replaces it. | Restored unchanged. The deletion had hidden a false "has failed" after a real power loss, which is [traced and fixed](bugs/replaced-nodes-stay-failed.md#a-second-leader-change). |
| `k80_takeover_on_slow_links_exceeds_5_s.js` | The expected failure `takeover_waits_behind_earlier_grants.js` replaces it, with 6 MB instead of 2 MB, and a control at 20 MB/s instead of 2 MB/s. | Restored. The bug [is fixed](bugs/inputs-wait-behind-grants.md), and the variant `--small` has the reported 2 MB. |
| `PrivateStateAudit` | It replaces the longer drain with a limit for each change: 0.5 s, or 1.7 s around a move of the session. | Stricter than the drain of 2.6 s. **Weaker** than the first drain of 1.0 s around a move, since it accepts [the pause of 1.17 s](bugs/late-private-state.md) that failed. |
| `BusyThreadSharesItsSessionsWithAnIdleOne` | A message costs 6.5 ms instead of the expected failure's 8 ms. | Justified: 8 ms needs just over both CPUs. It is **weaker** than the heaviest load that fits, and hides missed steps above about 82% of both CPUs. |
| `pulls_body` in the checker | A `mount` or `grapple` may be refused beside an obstacle. | Justified by the fix. At first any contact excused it; a low obstacle between two standing bodies no longer does. A gap or a slope [now does](#changes-since-ee7b0b4e). |
| `ClaimKey.pose` in the checker and the audit, `restore_checks.js` | The console's character has the pose of its record, and a restore may move it inside shard 0's district. | Justified by the fix. At first both oracles took the pose of any account; players need their spawn point again. |
| `three_silent_gateways_delay_input.js` | It repeated its fault twice instead of eight times. | Restored. Two repetitions had missed the bug before. |
| `stopped_district_blocks_queries.js` | `queries_wait_for_stopped_district.js` expects the wait, and the whole answer after it. | Justified for `list_online_players`. `stopped_district_blocks_search.js` is an expected failure for the two waits that are not necessary. |
| `restart_beside_stopped_replica_blocks_commits.js` | `restarted_replica_waits_for_stopped_voter.js` expects the wait. | Justified. Its restarted disk is an older copy, so a commit would lose a confirmed payment. |
| `LogoutWaitsForTheBorrowersShard`, `LoanInAnOutboxWaitsForTheLendersFormerShard` | They are no longer known defects, and also check the state after the outage. | Stricter |
| `forced_recovery_test.cpp` in the simulator | It runs the whole repair. Any object that a surviving transaction has deleted may be absent. | Justified by the fix. It still reads the product's own `TransferLog`. |
| `user_model.cpp` | A login's own transaction may change `replaced_login_epoch`. | Justified by the fix. Another character's session still ends only after an approved login. |
| `has_fault_window` in the checker | The reclaim of a replica majority is a fault. | Justified. Only `full_restart.toml` has one, and it still limits the stall to 5 s. |
| `overloaded_feed_test.cpp` | Its pauses and kills count as faults for the stricter `view_audit.cpp`, until 5 s after the last. | Justified, and still stricter than at 4ac60779, which accepted every flagged first frame |
| `SmallChangesOfATimerShareOneAllowanceInAFullShard` | Its transaction has a handler, which the expected failure's lacked. | Justified by the fix. A transaction with neither an action nor a handler still has its own allowance. |
| `LargeOnlyOffersAreNotDisplacedAndBlockNoSmallOne`, `CountsOnlyItsOwnRows`, `OldCityWithManyLeadersAppliesNoEarlierWorldsLine`, `LosesItsAreasAlthoughTheOtherNodeLacksCapacity` | They require the fixed behaviour. | Stricter, or as strict |
| The checker's level rules and speed allowance, `view_audit.cpp`, `event_audience_test.cpp`, the client audit, `late_on_create_overwrites_action.js`, `runaway_script_test.js`, `starvation_test.cpp` | See the tables above. | Stricter |
| `capacity_test.cpp`, `overload_test.cpp`, `stored_commands_test.cpp`, `unpack_packages.sh`, `gateway_clock_raises_false_problem.js`, `takeover_fires_dilated_timers_early.js`, `stored_users_migrate.js`, `allowlist_after_pauses.js` | More expectations, seeds or variants, or a trigger that takes effect | Stricter |
| Three deleted scripts of the pages and the police search | `play_page_misleads_player.js`, `console_pages_mislead_staff.js` and `police_test.lua` cover them. | Stricter |
| `play_test.js`, `harness/pages.js`, `flow_control_test.cpp`, `item_rules.cpp` in the checker | They follow the new texts, the confirmation of "Use up", grant receipts and `decline_trade`. | Justified by the fixes |
| `shard_count_cannot_change.js` | After a change from one shard, the console's character must be at the first district's corner. | Justified by the fix, according to another model, whose narrower condition it uses |
| `PrivateStateAudit` | Seed 11 cut every gateway's power just before the drain, and a client resumed 1.9 s into it. A client without a gateway must now have the state in its first frame, within 5 s of the last fault. | The former check was wrong, according to another model, whose limit it uses. It does not ask why the connection was lost. |
| The proxy, the Discord mock, other fixtures, and the other scripts that moved to `fixed/` | Options that are off by default, changed interfaces, or nothing | As strict |

### Copies that differ from a tester's script

| Script | Difference | Verdict |
|---|---|---|
| `lagging_replica_is_ready.js`, `restarted_console_pays_deleted_character.js` | They send the same bytes in more actions. | As strict. The originals exceed the 8 KiB of arguments that the manual of 0.5.0 states. |
| `repair_blocks_unexecuted_order.js` | It pauses the gateway instead of stopping the node. | As strict. The order is still pending, and has never run. |
| `late_district_skips_user_migration.js`, `up_restarts_child_with_installed_release.js` | The originals need the program of 0.5.0. One restores a fixture and requires the user's row, and the other installs a program that fails. | As strict for the cause. Neither runs an upgrade, and the first lacks the login during a later outage. |

### Promises and limits

| Page | Change | Verdict |
|---|---|---|
| `promises.md` | The flight ceiling excepts `can_fly`. | Not narrowed. `game.md` already said so. |
| `limits.md`, `concepts.md` | `query_index`, `list_online_players`, a lent player and a restarted replica wait for what has stopped. | [Shown to be necessary](waits-for-stopped-districts.md), by reasoning |
| `limits.md` | `find_nearby` and `send_channel_message` wait in every district. | Not shown: the first has a correct design that was not built, and the second waits only for its count of members. Both are known issues again. |
| `limits.md` | The console's operations wait for the first district. | **Not shown** for an operation in a running district. It follows from the [console's one character](bugs/spawn-district-blocks-staff-commands.md), and is a known issue with an expected failure. |
| `limits.md` | Offers may take 34 KiB per recipient. | The bound is raised. About a dozen accounts still block a large offer until the recipient [declines them](bugs/strangers-block-trade-offers.md). |
| `history.md`, `backup.md` | `events`, webhooks, returns by transfer and backups wait for a stopped district. | [Shown to be necessary](provisional-history.md), by reasoning |
| `promises.md` | It says that the README lists the known violations. | It lists those that remain of [the manual's contradictions](bugs/manual-contradictions.md#the-manual-of-050), each with a test. The promise on snapshots was narrowed instead. |

## Changes since ee7b0b4e

A model that wrote none of them read every change to an existing test, harness or oracle from ee7b0b4e to 6e488811, and compared the
testers' scripts with their copies. It ran none of these tests. It also checked the first four rows of the previous section.

| Test | Change | Verdict |
|---|---|---|
| `harness/npc_steps.js` | Its first workload passed 500 takeovers, and then failed once with a lead of 5 steps. The containers are back. | **Weaker** than the first workload, and as at ee7b0b4e. The failure [was not traced](bugs/takeover-adds-npc-step.md), so the test was not shown to be wrong. It hides changed steps when a fault meets a handoff; `LongTransitTest` has only the handoff. The README lists that run. |
| `burst_keeps_remote_player_lent.js` | It was added with its fix, and deleted after a wait of 8.4 s in one of five runs, against its limit of 5 s. | **Weaker.** Nothing replaces it, so no test shows that a burst keeps a player lent again. The README lists [the untraced wait](bugs/reruns-take-no-turns.md). |
| `find_recent_speed_mps` in the checker | A coupled target whose position a transaction has changed within the rewind time has the highest speed of a body. | Justified by [the fix](bugs/pull-cancels-rewind.md). At first any transaction made that speed infinite. It still ignores the pull's length, and skips the test for a wall, as for any moving target. |
| `is_gathered` in the checker | In a transaction without an action, a member that leaves its group on a level may move to any former member. | **Weaker.** [The product](bugs/dismount-ignores-unloaded-door.md) does so only while it lacks the doors. It hides a needless jump after a logout or a timer, at any time and without any door. |
| `is_on_gentle_ground` in the checker | A pull may be `OBSTRUCTED` across a gap of about 0.6 m, or at a height difference of over 0.3 m plus a fifth of the distance. | **Weaker** than [the fix](bugs/pull-lifts-body-over-wall.md) needs. It hides wrong refusals on stairs, across small gaps, downwards and for bodies that fly. No rule requires the new refusal; only the scripts do. |
| `verify_grapple` in the checker | It may be `FROZEN` if the target's group has a frozen member, and `OBSTRUCTED` if it closes a cycle with a member behind an obstacle. | Justified by the fixes. It requires neither refusal, and accepts the first also without a level. |
| `replaced_login_epoch` in the checker | The replay saves the new field. | Justified by the fix |
| `view_audit.cpp` | Unchanged, but every view now has `is_view_incomplete` while any district is down or cut off. | Slightly **weaker** in effect. During such a fault, the flag also excuses a late entry or a one-way link in a healthy district. Removals and outdated objects are still checked. |
| `cancel_crosses_redirect.js` | It delivers the delayed messages after `logout`, instead of dropping them, and its 6 s include the `logout`. | Justified by the fix, and stricter in its timing. The former script would pass without any cancellation. The variant `--lost` drops the redirect. |
| `KnownDefectIsolatedMajorityKeepsItsAreasWithoutCapacity` | `IsolatedMajorityTest` requires that the isolated nodes lose the border, instead of all areas. | Justified: the known issue was the border's stall. It checks the map of model nodes, and no action at that border. |
| `KnownDefectPlayerWhoLeavesAParkedVehiclePassesADoor`, `KnownDefectBanOvertakesAnUnbanOfAnUnreachableShard` | `ParkedVehicleTest` and `BanFollowsAnUnbanOfAnUnreachableShard` require the fixed behaviour. | Stricter |
| `two_slow_nodes_exchange_takeovers.js` | Its limit is 5 s again, on an idle machine. | Stricter |
| The expected failures in `access_test.cpp`, `forced_recovery_test.cpp` and `import_test.cpp` | They also require the warning or the printed surplus, or have moved to a fixture. | Stricter, or as strict |
| `replaced_nodes_stay_failed.js`, `unpack_packages.sh`, and the six other scripts that moved to `fixed/` | More expectations or variants, or nothing | Stricter, or as strict |
| `LocalMinimumTest.RepairTakesAtMostTenSeconds`, after 6e488811 | It passed with [about half of all seeds](bugs/several-cut-shard-links.md), and now requires 5 of 20. | According to another model, the former test was wrong, and the new one is as strict for its fix, without which no seed passes. It hid a drop from a half to a quarter of the seeds, and [now requires 15](#changes-since-bd5bae22). `LeadersLeaveACutLink` still depends on its one seed. |
| `RandomRecoveryTest`, after 6e488811 | Seed 30 reported as lost a stack that the repair had rightly left merged. An item may now be absent if an equal stack has gained its units. The search for one planted bug starts at seed 98, which finds it. | According to another model, the former oracle was wrong, and the new one is **weaker** than necessary: one gain can excuse several stacks, and so can an unrelated one. The new first seed is justified only by the run time. |
| `ViewAudit::list_versions`, after 6e488811 | It returns no inverted range, which a planted bug had caused. | As strict, according to another model |
| `MassLoginTest`, `harness/recovery.js`, other fixtures and test files | Shared setup, new functions and new cases | As strict |

### Copies of the testers' scripts

Each reported find has a fix or a line in the README. The copies that are not listed differ only in their imports, comments, shared setup or
further expectations.

| Script | Difference | Verdict |
|---|---|---|
| Eight scripts of bursts and overloads | `ActionBurstTest` replaces them in the simulator. | **Weaker.** The bystander of a burst with key lookups passes there, but still waited up to 5.9 s on the real programs. That known issue has no expected failure. |
| `slow_node_keeps_grant_of_mixed_sizes.js` | `ActionDoesNotWaitForTheGrantsAheadOfItsTarget` covers the wait. | **Weaker.** The slow node is still not replaced, which is a known issue without a test. |
| `large_level_keeps_erased_data.js`, `dormant_state_keeps_erased_data.js` | `CheckpointIntervalTest` checks one function's arithmetic. | **Weaker.** No test measures the retained log of a large state. |
| `restore_leaves_districts_without_node.js` | It reads the node count in `cluster.toml`, instead of starting the city. | As strict for the cause. The new warning of `up` has no test. |
| `searches_wait_for_each_others_loans.js` | `--load` is not among the variants that CI runs. | **Weaker.** It hides a cycle that needs many borrowers. |
| `node_link_stall_blames_walking_player.js` | Its control has no stall, instead of four stalls of the gateway's downlink. | **Weaker.** No test has those stalls in one direction, which the tester's version passed before a later change of that excuse. |
| `slow_links_search_has_former_state.js` | `waiting_search_misses_later_loan.js` has one cause, without the random load. | As strict for that cause. [A second one is not excluded](bugs/waiting-search-misses-later-loan.md). |
| `view_flag_lapses_during_outage.js`, `migration_refuses_logins.js`, `freeze_hits_deleted_character.js` | Unit tests replace them. | As strict for the causes |
| `high_ramp_jump_is_refused.js`, `late_report_drops_momentum.js`, `late_transit_ignores_stop.js --first-crossing` | Unit tests are their expected failures. | As strict |
| `recovered_stack_revives_erased_field.js` | It waits for all cards instead of 10 s. | Stricter |
| `gateway_link_stall_blames_walking_player.js`, `silent_client_hides_violation.js`, `page_close_after_action_keeps_session.js` | They had fewer rounds. | Restored |

### Narrowed promises

| Page | Change | Verdict |
|---|---|---|
| `promises.md` | Snapshots arrive whole "up to their limit", instead of at any size. | **Narrowed.** `limits.md` already had the 8 GiB, and the system is unchanged. |
| `limits.md` | While a district is down, `trace` and `return` by transfer get 503 if they involve it. | Justified. Before, all of them did. |
| `limits.md` | While a district is down, every view has `is_view_incomplete`. | Justified by [the fix](bugs/arriving-object-lacks-incomplete-flag.md). A client can't tell from the flag whether its own area is affected. |
| `game.md` | A burst is served whole if it arrives within 1.25 s. | **Narrowed.** It had no such condition. |
| `partitioning.md` | A slow node's remaining time is estimated "at the size of the objects so far". | **Narrowed** to the tester's find: a slow successor stays if its large objects come last. An action's target now overtakes them. |
| `protocol.md`, `districts.md`, `levels.md` | A transit of under 0.7 s sets no flag. An isolated majority stops the balancing. A logout assumes a closed door until the doors are loaded. | Justified as costs of the fixes |

### Known issues that the README has dropped

Each dropped line has a fix and a test. These have a remainder:

| Dropped line | Remainder | In the README |
|---|---|---|
| A search misses a change in a loan. | A loan that can't return now blocks the search. | Yes |
| A group loses the steps of a long transit. | A player's group still does. | Yes |
| A takeover's players wait behind grants. | Messages and loans still do. | Yes, without a test |
| A taken key stops an `apply`; an area event precedes an entry. | A key that is claimed meanwhile; another district's event | Yes |
| Replaced nodes are reported as failed. | [A node without a partition](bugs/replaced-nodes-stay-failed.md#a-second-leader-change) still may be, by reading. | No |
| A view lacks a teleported object without the flag. | A fenced shard to which a leader has no link sets no flag, by reading. | No |

Two failures of the simulator were seen with earlier versions of the fixes. Neither was traced, and the README lists both: a late private state
with seed 830228 of `RandomFaultsAtLongRoundTripsViolateNoViewPromise`, and an object missing without the flag with seed 19 of
`ViolateNoPromiseWithRacingUsers/2`. Both pass with the later timing.

## Changes since 82638e3d

A model that wrote none of them read the changes to existing tests, oracles, limits, the checker and CI from 0.6.0 to 5e2cb2e4, apart from those
for the game page's new interface. The verdicts are model-labelled. It built nothing, and ran only the stage scripts, with a failing and an unfinished stage.

| Test | Change | Verdict |
|---|---|---|
| `paused_shard_recovers_slowly.js` | `AbandonedDialTest` replaced it, and limits no wait. | It was **weaker**. Restored unchanged. |
| `SessionTest.ResendsLostInputs` | An action that is lost without a notice may take 1.7 s instead of 0.2 s. | **Weaker**, as the cost of [the backoff](send-once.md). New tests require a prompt repetition after a notice or a new leader. |
| `limits.md` | `RESULT_UNAVAILABLE` behind a stopped district comes after 1 to 2 s instead of 1 s. | **Narrowed.** `promises.md` is unchanged. |
| `MassLoginTest` | It has 242 players instead of 121, with the same relative tolerance. | Restored by c7529faf: it has 121 players again, and also limits each one's connections. |
| `SimulatedViewTest.WithoutAFault…` | Its logins start after 1 s. | Restored. A second test has the logins of a cold start, whose first frames may have the flag only in the first second. |
| `MigratingSessionGetsEachEventOnceAndNoGap`, `new_thread_dials_former_replicas.js`, the tests of thread counts, thread areas and writers | Deleted with their mechanisms | Justified. No test now counts a running gateway's links after all replicas have moved. |
| `GatewayWorkersTest`, `OverloadedFeedTest`, `PeakFailureTest`, `InputScheduleTest`, `FramePlanTest` | They follow the new design, add the kill of a gateway, and excuse no switch between threads. | As strict, or stricter |
| `GatewayThatAloneIsSlowLosesItsClientsWithinThreeSeconds` | It failed, and its steal now slows every thread instead of the main thread. | Restored by `EvacuationTest`, which also slows only the main thread, and allows 2 s. |
| `level_test.js` | It presses the kill key again after "Not sent". | Slightly **weaker**. It hides a result that takes over 1.5 s before the kill. |
| `HandlerWaitTest` | It replaces two scripts, with their workloads and limits. | As strict for the causes. The simulator omits the CPU time, and the command `apply`. |
| `RandomFaultsSeedTest`, `CapacityTest` | The same seeds run in 30 groups. Over half of 20 actions must be refused, instead of one certain action. | As strict |
| The erased phone number, the ninth character, the unnamed `on_create`, four tests of the repair | They follow the fixes. The former trimmed transfer is a passing test, and its expected failure adds a leader change. | As strict, or stricter |
| Loans in both oracles | A changed `loan_teleport_count` counts as a teleport. | Justified, and stricter for a lost teleport. They trust that count as they trust the borrower's pose. Only the C++ oracle has tests for it. |
| The three `*_collapse.toml` | They equal the scenarios in which the collapses were found, apart from comments. | As strict |
| CI | It is one job graph. | No check is lost, and a failed or unfinished stage fails it. A deterministic test's timeout now limits its CPU time, with four times that on the wall clock. |

No check was found to be lost between the parts of [the distributed checker](distributed-check.md), beyond those that its table lists. These gaps remain:

| Subject | Gap |
|---|---|
| Final read | Closed by d9e18528. One that exceeded 5 s was skipped without a violation or a note, as in 0.6.0. |
| Parts | Slightly **weaker** than one process for a hit on a target that was just imported, for the allowance on a level after an import, and for a body in transit at the end |
| Agreement | The run of 10,000 players had one shard. Several shards were compared with at most 1,000 players. |
| Sample | It is a random tenth of each cohort on each load machine, so a crowd has a tenth only on average. |
| Gates of a lagging run | The rule does not require 1M saved changes per second per 1,000 players. Only the scenario's own criterion does, which `one_shard_10x` has. |
| Reference counts | The simulator's run has no lag, so it qualifies. But its test is disabled, and nothing ties the counts to the players or the duration. `teleport`, and an unlisted class with under 200 inputs, are exempt. |
| Decoding after the run | Every frame of the sample is still decoded and checked, and no latency ever included the decoding. The limits on the decode lag are **weaker** in effect with light bots: they now cover only the own group, so that figure is not comparable with 0.6.0's. |

### Two tests that the whole CI run found outdated

| Test | Change | Verdict (model-labelled) |
|---|---|---|
| `ReplicaRecoversTheRecordedState` (22cbdc2f) | It ignores user rows that the new leader adds. | Justified. A missing or changed row still fails, but a wrong added row would not. |
| `roles_test.js` (a51101f7) | Roles are set before the service starts, and the test waits 10 s instead of 7 for a kick that must not happen. | Stricter: it also asserts that the queue has not advanced. |

## Changes since bd5bae22

A model that wrote none of them read the changes to existing tests, oracles, limits, promises, scenarios and the checker from bd5bae22 to 170eaf89.
The verdicts are model-labelled. It wrote and ran the tests of the rows marked "Restored", which no other model has checked, and which it did not run against a planted bug.
Of the previous section's weaker rows, `ResendsLostInputs`, the wait in `limits.md` and `level_test.js` are unchanged.

| Test | Change | Verdict |
|---|---|---|
| `verify_entry` in the checker | It accepted `OUT_OF_RANGE` for a portal into any copy. | Restored. The shard must have saved that copy's deletion. |
| `backup_test.js`, the paused console | One applied mint of ten sufficed, and a restore could roll back all. | Restored. It waits out the client's pacer, and requires all ten. |
| `stalled_console_disk_leaves_request_unanswered.js` | The console logs in before the stall. | Restored as the variant `--first`, whose status is now 503. |
| `CapacityTest` at four times the gateways' capacity | It ignored the first 14 s, so that known issue had no test. | Restored. Those seconds are an expected failure, at 6.1 to 6.4 s. |
| `GatewayPlannerTest` | Deleted with its mechanism. No test counted a district's gateways. | Restored for the first table of ranges. Still **weaker** for a load that moves between districts later: `ModelCity` has one district. |
| `console_refuses_without_leader_link.js` | An operation of a console that reaches only followers must get 503 instead of 200. | **Weaker.** Half of the reported bug is now the expected result, because followers forward no proposals. `console.md` states it. The keys in the log need a commit, but no direct link. |
| `recovery_keeps_key_of_pending_order.js` | An order during an outage gets 500 instead of 202. | Justified: [202 now means that the log has it](console-in-the-log.md). The results and the balance are unchanged. |
| `backup_test.js`, a restore to a time | The staff log omits a later operation, instead of showing `ROLLED_BACK`. | Justified: the staff log is part of the cut. The key still applies once. |
| Six tests of a lost or outdated `console.sqlite` | They require the first result instead of a gap. | Stricter. `health_page_acknowledges_gap.js` keeps the gap of a former release. |
| `hung_database_read_blocks_backup.js`, `rebuild_sends_erased_arguments_to_webhook.js`, two cases of `EventBudgetTest` | No backup reads `console.sqlite`, only unacknowledged entries are resent, and the sequence limit is deleted. | Justified. `FeedCursorTest` has both cases, and passes the former known defect. |
| `OverloadedFeedTest` | It adds up to three seeds until it has 72 switches. | As strict for the promises: the same seeds run first. It accepts half the former rate of switches, which only measured its coverage. |
| `AdviceTest`, `slow_gateway_test`, `MovePacerTest`, `failover.json` | They follow the controller: a hysteresis of 192 m instead of 64 m, and 2 s instead of 3 s. The clients' thresholds are deleted. | Justified, or stricter |
| The evacuation's threshold in `slow-machines.md` (d73f09f7) | It also needs a jump to 6 times the median delay, and steal alone evacuates nothing. | **Narrowed** after the runs of 10,000 players. Such gateways shed in steps. The tests of 2 s are unchanged. |
| `overload_with_distant_objects_is_not_shed.js` | `AdmissionTest` replaces this expected failure, with 5 s instead of 10 s. | Stricter for the cause. No test runs that load on the real programs. |
| `SwitchWithholdsObjectsOfShardThatIsBehind`, `FirstFrameWithAPartOfAShardIsIncomplete` | A client keeps a silent shard's objects, so they check the tick, or an unseen object. | As strict |
| `ActionBurstTest`, the log's fourfold overload, the final read, `LocalMinimumTest` | 1.5 s instead of 5 s; no expected failure; a missing read fails; 15 of 20 seeds instead of 5, where 19 pass | Stricter |
| `default_test.js` of the backup (f60541a6) | It restarts the backup before it measures the size. | Slightly **weaker** than its first version. `backup.md` exempts the newest chain from `max_size`, and this test no longer measures a running backup. |
| `one_shard_10x.toml` | `world_seed` fixes its objects, apart from the NPCs. | Slightly **weaker**: a new seed no longer varies the plaza. The reference counts need that. |
| `growth_10x.toml`, `WorldDivisionTest`, `leader_work_test.cpp` | Shard 0 has no district from six shards on. | Justified. The scenario keeps its ten districts with an eleventh shard. `leader_work_test.cpp` keeps the former layout. |
| `flood_drops_victim_events.js`, the tests of trails, steps and partitions, the checker's instance ranges, `promises.md`, `limits.md` | A wait in the setup, new interfaces, and more promises | As strict, or stricter |
| `dense_mesh_hangs_nodes.js` (e8e1a60d) | It runs with the tests that need an idle machine, after one session timeout at a load of 100 on 32 cores. | The limits are unchanged. It no longer shows a takeover on a starved machine, and that timeout was not traced. |
| `silent_advised_gateways_prevent_login.js`, `redial_test.js` | The setup reads the advice, or records a fast answer first. A new test has the timeout's floor. | As strict |
| The audit's causes of `RESULT_OBSTRUCTED` | On a level, it accepts the refusal of a mount or a grapple that passes within 0.15 m of a building or a closed door. It failed once without that. | Justified: the refusal is documented, and its rule is that of 0.6.0. Slightly **broader** than necessary: 0.10 m would do, and it also excuses a grapple that pulls nothing. |
