# A forced recovery lost a player's slot

- **Found by** an independent model tester of the log.
- **Symptom.** Shard 0 lost the slot of a character that was online in shard 1. Its user then played two characters at
  once.
- **Cause.** A login saved no dependency on its ticket.
- **Fix.** The reply with a slot has shard 0's position, and the node saves it with the login. A node refuses a ticket
  from before a recovery, and the gateway asks for another.
- **Test.** `fixed/replicas/recovery_loses_player_slot.js`.
- **Rejected.** The ticket itself is no position: it is at most the index of its record, and may be higher after a
  restore.
