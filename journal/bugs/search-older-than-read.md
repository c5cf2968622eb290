# A search returned a crate whose deletion the handler had read

- **Found by** an independent model tester of the fixes to waiting handlers.
- **Symptom.** `find_nearby` returned more crates than a counter that the same transactions changed.
- **Cause.** A search waited only for departures that preceded its job, since waiting for all could starve it. Nothing
  related the ghosts to the objects that the run had read.
- **Fix.** A deleted root is hidden at once, and the last state of a departed one replaces its ghost. The feeds must
  also have passed the arrival of each object, page and message that the run has read.
- **Tests.** `fixed/handlers/search_older_than_read` and `HandlerConsistencyTest`.
- **Cost.** The first search after such an arrival waits for a round trip to every shard, and so does each search of a
  message handler. A change that reaches the run only through a local object is not tracked; a busy object would starve
  the search.
