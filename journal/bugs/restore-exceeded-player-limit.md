# A restore exceeded the player limit

- **Found by** an independent model tester of earlier leads, from a limit in the manual.
- **Symptom.** With one district's clock 3 s ahead, `restore --at` had a session and the login that followed its logout,
  in a city for one player.
- **Cause.** Shard 0 freed a slot on another shard's report, and saved no dependency on it.
- **Fix.** A report of a logout is an observation, and a backup's cut has every observed record.
- **Test.** `fixed/backup/k78_restore_exceeds_player_limit.js`.
- **Cost.** While a shard is down, a backup and the history also wait with the records that have read its last, unread
  ones.
