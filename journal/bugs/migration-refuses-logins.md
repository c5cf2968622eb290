# A migration woke every offline inventory, and logins were refused

- **Found by:** an independent model tester, from another's lead.
- **Symptom:** 5,400 offline characters had 0.8 MB of items each. After their indexed type got a new version, 3 of 60 logins ended as "the city is full", and 13 timed out.
- **Cause:** `MigrationWaker` limited the keys per slice, but not the bytes. Groups woke faster than they became dormant again, up to the shard's limit of live objects.
- **Fix:** The groups that it has woken and that are still awake may total 64 MiB, and at most half of the remaining capacity. A group that stays awake counts for 30 s.
- **Wrong guesses:** The first test passed without the fix, since its characters already had the type's version. The first fix skipped the rest of a slice, so failing migrations could keep the window.
- **Test:** `FullShardTest.MigrationLeavesCapacityForLogins`. The tester's script needs 20 GB of memory, so it is not part of CI.
- **Cost:** The type's queries wait longer for a migration of large groups.
