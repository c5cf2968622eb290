# A forced recovery separated a row from its copies

- **Found by** an independent model tester of the users' rows, before any release.
- **Symptom.** A district lost its copy of a ban or a deletion, so a banned session resumed and a deleted character kept
  payments. After shard 0 lost a ban, one character kept it.
- **Cause.** Queries and reports are no outbox entries, so the recovered shard saw no gap, and the row said that the
  copies were saved.
- **Fix.** In a city that has had a forced recovery, shard 0's leader queries every row's characters again, and the row
  wins.
- **Test.** `recovery_resumes_banned_session.js`, `recovery_pays_deleted_character.js` and
  `recovery_bans_one_character.js` in `fixed/users/`.
- **Cost.** Each later leader repeats the pass, at up to 3,200 users per second by its constants. Until it reaches a
  user, a lost copy stays lost; new logins are refused meanwhile.
- **Overlap.** The three scripts passed with this fix alone. Since then, shards record these dependencies too, so all
  three now end with a gap and a fenced shard, and no test reaches the pass. Whether any loss still needs it was not
  examined.
