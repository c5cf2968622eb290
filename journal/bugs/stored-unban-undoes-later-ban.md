# An unban from before the upgrade undid a later ban

- **Found by** an independent model tester of the users' rows, before any release.
- **Symptom.** Release 0.5.0 stopped with an `unban` that waited for a district's node. A ban after the upgrade went
  directly to shard 0, and the unban then lifted it.
- **Cause.** Shard 0 applied commands in the order of their arrival.
- **Fix.** A shard reports a character for a new row only once it has passed on the commands for it, and shard 0 applies
  those of one staff character by their action sequence.
- **Test.** The tester's script failed before and passes now. It runs the program of 0.5.0, so the repository has no
  copy of it.
