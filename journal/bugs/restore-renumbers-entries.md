# A restore renumbered history entries

**Found by.** Independent model testers of the operator's tools and of the clients.

**Symptom.** With two shards, 36% to 62% of the entries after the full file got other sequences. A
saved `events` cursor skipped entries, and a `return` took cash from another player.

**Cause.** The console and the backup each merge the shards by arrival, and the restore numbered the
entries in the order of the backup.

**Fix.** Each file has the sequence, shard, log index and ordinal of the history's new entries, and
waits up to 2 s until the history has reached its cut. The replay merges the shards in that order
and assigns those sequences. An entry without a saved sequence gets one above all old ones, unless a
single shard implies it. A gap or a replaced database ends the saved order and starts a full file.

**Test.** `RestoredIdentifierTest`.

**Rejected options.** New sequences for everything after the full file would deliver up to a day of
events again. A deterministic merge would stop the history whenever one shard is silent.

**Cost.** A new block type, which older releases ignore. With several shards, a file appears up to 2
s later.

**Mistake.** At first `--no-history` also omitted the sequences, so an old cursor got every restored
entry again. `tests/console/backup_test.js` showed it.

**Later finds.** An independent model tester of this fix found three more. A damaged or moved
history database ended the backup; it now counts as absent (`UnreadableHistoryStopsNoBackup`). A
return's mark named a sequence that the restore had replaced, so a later return took another
victim's goods; the tracer now resolves the mark's id
(`FindsAReturnedTransferWhoseSequenceARestoreHasRaised`). A webhook that was newer than the full
file skipped its undelivered entries; each file now has the cursors
(`WebhookThatIsNewerThanTheFullFileKeepsItsCursor`).
