# Registration and small changes grew a full shard, and a large login had no answer

**Found by** the model that fixed [the checkpoint of a full shard](full-shard-checkpoint.md).

| Cause | Fix |
|---|---|
| Registration ignored the limits. | Past 3 GiB, shard 0 answers with character 0. A console's account is exempt, since staff need it to free capacity. |
| The leader dropped the login of a group that may not wake. | It returns that input to the gateway. |
| Each change had its own allowance of 1 KiB. | Actions share one, which ends at the next multiple of 1 KiB of a root's fields, channels and offers. |

The gateway ends both logins with `REASON_KICKED`, because clients of 0.3.0 redial after `REASON_UNAVAILABLE`.

**Timers.** Changes outside actions at first kept the allowance per change, for fear that a timer that sets itself again would stop, or a
returning loan be refused. Neither applies: the shared allowance counts no timers, and a loan returns without the guard. So every script
handler now shares it too. `GrowthGuardTest.SmallChangesOfATimerShareOneAllowanceInAFullShard` replaces the expected failure, which changed a name
outside any handler. A handler that exceeds the allowance fails like any other that meets a limit.

**Tests.** `districts/full_shard`, `OverloadTest.FullCityRefusesANewAccountAndALargeInventory`.

**Cost.** In a full shard, a root just below a multiple of 1 KiB has almost no allowance.
