# A series of loans kept a session from ending

- **Found by** an independent model tester.
- **Symptom.** A change of character took over 15 s, and a lost session stayed online.
- **Cause.** A revocation and the input timeout were dropped while the character was lent, and the next loan followed each
  return at once.
- **Fix.** Both are deferred, like a ban, and apply at the return. So is a cancellation.
- **Test.** `fixed/users/loans_block_character_switch.js`, `loans_keep_lost_session.js`
