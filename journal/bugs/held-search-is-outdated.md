# A rerun decided on an outdated search or world field

- **Found by** an independent model tester of the fixes to waiting handlers.
- **Symptom.** Four handlers each found a parking spot empty, looked up a key, and parked a car there. A world field
  that was read before a query could likewise lose an update.
- **Cause.** The rerun replayed the result, whatever its own partition had done since.
- **Fix.** A waiting job registers its replayed searches and world fields. A handler of the partition that changes a
  matching object or that field ends the replay. The job then reserves them like its objects, so it still ends.
- **Regression.** At first any change of a found object's public state ended the replay. A model tester of the fix showed that
  a crowd whose handlers each searched and set their own field then ran serially
  (`fixed/handlers/searching_handlers_run_serially`). Now only a creation, a deletion or a teleport does; an entry is a copy,
  and a script decides on its `object`.
- **Rejected.** Not replaying searches: one with a walker in its radius would never end. For the same reason, movement,
  logins, built-in actions and other partitions end no replay; no reservation could stop them.
- **Tests.** `fixed/handlers/held_search_misses_own_nodes_creation`,
  `WorldFieldTest.RerunReadsWhatAnotherHandlerHasAssigned` and `HandlerConsistencyTest`.
- **Cost.** Handlers that search, query and then change what they found take turns.
