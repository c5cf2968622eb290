# `allowlist` registered accounts outside its command

- **Found by** an independent model tester of the console.
- **Symptom.** A request with status 503 had registered its account, and a name with U+001F created a further character.
- **Cause.** The console proposed a raw key claim before it sent the command, without checking the name.
- **Fix.** The command carries the name, and shard 0 registers it. Its `staff_action` entry has neither the name nor the
  reason, since no erasure could find them.
- **Test.** `fixed/users/refused_allowlist_registers_account.js`, `fixed/users/allowlist_creates_further_character.js`.
