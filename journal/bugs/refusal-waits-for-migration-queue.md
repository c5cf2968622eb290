# A failing action waited for other objects' migrations

- **Found by** an independent model tester of the fixes to the game.
- **Symptom.** An action read unmigrated items and raised an error. It got `unavailable` after 20 s, instead
  of `script_error`.
- **Cause.** The [rerun after queued migrations](stepwise-migration-fails-login.md) followed every failure.
- **Fix.** It follows only an aborted sandbox or `limit_exceeded`, which the migrations' charges can cause.
- **Test.** `FieldEditTest.ScriptErrorDoesNotWaitForQueuedMigrations`, which failed before. Its first two
  drafts passed without the fix, because the actor was on another node than the queue.
- **Cost.** None. A handler that exceeds a limit for another reason still waits for the queue.
