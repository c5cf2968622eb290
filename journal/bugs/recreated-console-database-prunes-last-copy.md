# A recreated console database displaced the last copy of the lost one

- **Found by** an independent model tester of the fixes to the operator's tools.
- **Symptom.** `--keep` deleted the last copy, a restore did not warn, and `--at` revoked every member.
- **Cause.** Any database counted as a copy of the former one.
- **Fix.** The manifest has the database's random service account. Pruning keeps the last copy of each, the backup and the
  restore report a replacement, and a new database withdraws only members that it has had. Merging the two was rejected:
  their operation ids collide.
- **Test.** `LostConsoleTest.RecreatedDatabaseNeitherPrunesNorRevokesTheFormerMembers`.
- **Cost.** One additive manifest field. One chain per lost database stays until the operator deletes it. Pruning reads every manifest.
