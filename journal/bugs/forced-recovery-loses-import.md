# A lost import locked an account out

- **Found by** an independent model tester of sessions.
- **Symptom.** The session neither ended nor got a result, and no later login completed.
- **Cause.** The source's tombstone named a shard that the character would never reach, and the account's key stayed taken.
- **Fix.** Repeated lookups start a search of all shards. If it fails twice and a shard has had a forced recovery,
  `RetireLostRoot` removes the tombstone and frees the key. The character is not restored: the source has released it, and
  a survivor's lag has no bound for which released groups could be kept.
- **Tests.** `ForcedRecoveryTest.LostImportReturnsPaymentsAndFreesTheAccount`, `DelayedImportAfterARecoveryKeepsTheAccount`.
- **Cost.** A record type, and a search for each departed root whose lookups repeat for over 1 s.
