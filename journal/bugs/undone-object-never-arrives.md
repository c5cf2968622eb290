# A read of an undone object never finished

- **Found by** an independent model tester of goods and scripts.
- **Symptom.** An action that tested `is_accessible` of an object whose creation a `pcall` had undone ended as
  `unavailable`.
- **Cause.** The node asked the log for that id, and each rerun had another one.
- **Fix.** An id that the transaction itself has taken is never requested.
- **Tests.** `fixed/handlers/read_of_undone_object_never_finishes`.
- **Cost.** None.
