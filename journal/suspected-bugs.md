# Reports that were seen once

Each got a directed test. None of the original conditions, such as a sanitized build or 10,000 players, was repeated.

| Report | Test | Result |
|---|---|---|
| An event gap without a cause, in 3 of 360 simulated runs at long round trips | `SimulatedViewTest.RandomFaultsAtLongRoundTripsViolateNoViewPromise` | Not reproduced in 400 runs of a2719671, among them those three seeds, nor in over 880 later ones. Its cause is unknown. |
| Waits of up to 6.8 s and stale objects in the client audit | The audit in ctest, which now fails on both | Not reproduced in seven runs with 12 players, nor in one with 16 players and six faults, two at a time on four busy CPUs. Their longest waits were 1.8 to 4.2 s. |
| Outdated balances after a leader's loss with 10,000 players | `PeakOverloadTest.LeaderLossAmongOverloadedGatewaysLeavesNoOutdatedBalance` | Not reproduced |
| `up` did not finish starting in a sanitized build | `fixed/operations/up_starts_slow_servers.js` | Not reproduced with servers that run a tenth of the time |
| `allowlist` had no result for 180 s in a sanitized build | `fixed/console/allowlist_after_pauses.js --slow` | Not reproduced, likewise |
| Missed view updates with 3,000 or more players | `UpdateRateTest.KnownDefectBusyGatewayWithStolenCpuTimeSkipsSteps` | A gateway skips steps if a hypervisor takes the CPU time that its load leaves. Neither that load nor the pauses alone cost a step. Every measured run had such pauses, but this is not proven to be their cause. No fix was attempted. |
| A restart of every process made input wait 5 to 6 s | `scenarios/full_restart.toml` | [Reproduced](restarts-and-sites.md#a-restart) on overloaded CPUs, with 3 s of it before the restart |
| Uncoupling from a parked vehicle passes a door | `LevelMovementTest.KnownDefectPlayerWhoLeavesAParkedVehiclePassesADoor` | [Reproduced, and open](bugs/towed-rider-dismounts-under-ground.md) |
| The first shot into a partition is not rewound | Two tests in `CombatTest` | [Reproduced, and fixed except across a handoff](bugs/placed-weapon-has-no-rewind.md) |
