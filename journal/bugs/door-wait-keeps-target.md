# An action that waited for doors kept its target

- **Found by:** the long audit on four shards, seed 301, once it no longer excused every wait during an outage: an action that needed nothing of the stopped shard took 4,982 ms.
- **Symptom:** While a player's action waited for a stopped district's doors, its target could not change shards or be lent. The target's own action across a healthy border, and any distant script that needed the target, waited for up to 20 s.
- **Cause:** The wait for doors renewed the action's pin at each retry, as the wait for a loan's return does. The pin should expire 1 s after the last progress.
- **Fix:** That wait no longer renews the pin.
- **Test:** `BorderDoorTest.AnActionThatWaitsForDoorsDoesNotKeepItsTarget`. Two earlier versions passed without the fix, because the target's other party came to it instead.
- **Cost:** If the doors take over 1 s, the action may have to fetch its target again.
