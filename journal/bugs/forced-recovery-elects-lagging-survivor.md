# A forced recovery elected the lagging survivor

**Found by** an independent model tester of the log. With three of five disks lost, the three empty replicas
elected a lagging survivor, which erased 20 actions that the other, running survivor had.

**Cause.** `--force-recovery` also verified a replica without a log, so the empty ones were a majority.

**Fix.** The flag verifies only a member's own disk. A forced empty replica counts only in a quorum of
all voters, so every survivor can refuse. A lagging survivor's membership may lack the current one, so
an empty replica also collects requests for 1 s and votes for the newest log. That last part depends on
timing: it needs the unknown survivor to be running and connected.

**Tests.** The two `RaftIdentityTest.ForcedRecovery*` tests, and the simulator's `forced_recoveries`
mix, in which the former code violated safety in 19 of 200 seeds.

**Rejected.** Refusing the flag on an empty disk: one survivor of three could then never recover.

**Cost.** The recovery needs a process at every voter's address, takes 1 s longer, and commits only
once all of them have caught up.
