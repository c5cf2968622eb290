# Every replica of a full shard exited at each checkpoint

**Found by** an independent model tester of the known bugs.

**How it showed.** 290 players minted 7.4 MiB of items each and logged out. Dormant groups count
compressed, so the shard stayed near 0.1 GiB. When all logged in it had 2.11 GiB, and at the next checkpoint
all three replicas exited, again about every 18 s after a restart.

**Cause.** Protobuf handles less than 2 GiB per call, and `serialize_state` threw above that. The limit of
1.5 GiB was meant to keep the state below it, but waking ignored every limit. `restore` had the same
mistake in a worse form: it used `SerializeAsString`, which returns no bytes above 2 GiB. The JSON dump
goes through the same call.

**Fix.** `authority/state_codec` encodes and parses the state in parts that end between two top-level fields.
The bytes are still one `ShardState`, so the format is unchanged, and a city in this state opens. A dump
names its limit instead. Waking is now bounded too: while a shard has 3 GiB of awake objects, no group above
64 KiB wakes in any shard. Wakes in flight count, because a burst of logins fits into one commit.

| Rejected option | Why |
|---|---|
| Only refuse logins at 1.5 GiB | An affected city stays down, and imports still pass 2 GiB. |
| Skip a checkpoint that is too large | The log grows without a limit, and no replica can be replaced. |
| Restrict waking by the whole size | A shard that is full of dormant groups could never shrink, since a deletion needs a wake. |

**Tests.** `log/state_codec` uses parts of 200 bytes. `districts/full_shard` covers simultaneous logins and
the messages of a target that had to wait. On real processes, in one run, a city whose 0.3.0 replicas had all
exited opened with this fix, restarted with a checkpoint above 2 GiB, and sent an emptied replica a snapshot of
2.09 GiB.

**Cost.** Earlier releases can't read a checkpoint above 2 GiB. [Logins and small changes](full-shard-keeps-growing.md) were limited later.
