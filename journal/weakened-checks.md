# Weakened checks and replaced tests

An audit of 0.5.0 listed 14 checks that had become weaker, V1 to V14. This entry gives their state, and a verdict on every change to an
existing test, harness or oracle from e37980da to ae8123c3. It was reviewed by a model that wrote none of the changes. The verdicts come from
reading the code: no replacement test was run without its fix.

## V1 to V14

Twelve are strict again. V9 and V13 are not, for the reasons below the table. The model that restored V3, V4, V6, V12 and V14, and the
rows marked "Restored", also wrote their verdicts.

| Id | Check | State | What it can still hide |
|---|---|---|---|
| V1 | Chat before a removal from a channel | Strict again | Nothing. The four scripts require the right chat and no gap flag. |
| V2 | Gaps near `leave_channel` in the audit | Strict again | Nothing. Neither a removal nor a join excuses a gap. |
| V3 | Order of a stream's events | Strict again | Nothing without a fault: `check_run`, the audit and the fault-free runs of `EventAudienceTest` reject any overtaking. During a fault, an event for everybody or for one character overtakes after 2 s, because announcements must reach a player whose district is down. `check_safety` knows no faults, and accepts that in any run. |
| V4 | The client audit | Strict again | Nothing. `--safety-only` is deleted, and a `rate_limited` before a wait of 2.5 s fails. |
| V5 | Faults that hit a backlog | Strict again | Nothing. The change is reverted. |
| V6 | `full_restart.toml` | Strict again | Nothing. The scenario is back unchanged, and the reclaim of a replica majority has a fault window. It is not part of CI, and [its one run failed](restarts-and-sites.md#a-restart). |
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
| `is_gathered`, `optional_destinations` in the checker | A member that leaves a group on a level may move to another member. | Restored. The jump needs a triangle, a building or a closed door in the way of the body's core. |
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
| `run.js` (9d64a184) | An expected failure gets three attempts. `k46_three_silent_gateways_delay_input.js` repeats its fault up to eight times instead of two. | Justified. Controls and fixed scripts run once, so no regression passes. It hides that an open bug has become rare. |
| `k41_loan_within_limit_delays_bystanders.js`, `k76_short_overload_refuses_actions.js` | They run with the tests that need an idle machine. | As strict |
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
