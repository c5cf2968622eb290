# An `allowlist` once had no result for 180 s

- **Found by** a test in a sanitized build of 0.5.0, once, after a pause of shard 0.
- **Cause.** Not found. The console then registered the account through a gateway before it sent the command, and shard 0 drops
  the requests of a gateway that was silent. That is a guess.
- **Change.** The [user's row](../user-rows.md) has replaced that path: the command itself registers the account.
- **Attempts.** `fixed/console/allowlist_after_pauses.js` passed 200 rounds. The simulator's racing users now allowlist new accounts under
  every kind of fault, and each command must get `OK`. No seed has failed. That does not cover the console's process.
