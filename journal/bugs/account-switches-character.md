# An account switches its character

- **Finder.** An independent model tester of the recovery fixes.
- **Symptom.** A forced recovery of shard 0 lost a registration. The next login created a second character, which got an item.
  The first character then entered shard 0, and later logins selected it, so the confirmed item was unreachable.
- **Cause.** The import overwrote the directory's owner of the account's key.
- **Fix.** Under rules 4, the directory shard clears the key of an imported character whose account has another one.
  Keeping only the index's owner would not survive a restart, because a checkpoint rebuilds the index from the objects.
- **Test.** `ForcedRecoveryTest.CharacterOfALostRegistrationDoesNotRetakeTheAccount` failed before.
- **Cost.** The first character and its goods belong to no account. [The reconciliation](forced-recovery-loses-keys.md) now prevents the second character.
