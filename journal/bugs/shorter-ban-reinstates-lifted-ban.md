# A shorter ban made a restore reinstate a longer, lifted one

- **Found by** an independent model tester of the fixes to the log and its tools, as a lead from reading.
- **Symptom.** A restored city inherited a permanent ban, and issued a short one. A restore of the first city, to a time
  after it had lifted the ban, banned the player permanently.
- **Cause.** An account stores only its longest ban, and any ban command marks that as the city's own.
- **Fix.** The restore reads the staff log back to the longest ban, and keeps only the bans that follow the restored time.
- **Rejected.** Leaving the inherited time in place would lose the short ban.
- **Test.** `second_restore_reinstates_lifted_ban.js --shorter-ban`.
- **Cost.** None. If the restored staff log lacks the longer ban, the restore still keeps it, and prints that.
