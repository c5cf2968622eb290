# Queries waited 5 s after a migration

**Found by** independent model testers, of the client record and of overload. After an edit with concurrent creations, or after a
shard's pause during a migration, the type's queries waited about 5 s longer.

**Cause.** `MigrationWaker` slept for 5 s after each pass. It missed an object that became dormant just afterwards, or whose
session was closed before it had migrated.

**Fix.** A pass starts every 100 ms, and each object has its own retry interval, which doubles from 0.1 s to 5 s.

**Tests.** `fixed/world_edits/migration_stalls_queries` and `k39_query_waits_after_paused_migration`.

**Failed attempt.** A fixed retry interval of 5 s per object cured only the first case, because a pause undoes the wakes.
