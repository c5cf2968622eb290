# An overload is not shed if some actions need an object on another node

- **Found by:** an independent model tester, in [the last client record](../final-record-0.6.0.md#the-open-bug).
- **Symptom:** At three times the capacity of two nodes, with every fourth action reading another player, input waited 22 to 28 s. Nothing was lost.
- **Probable cause, read and not traced:** An action that waits for an object is never shed, its player's later actions wait behind it, and the backlog's age restarts whenever no actor is deferred.
- **Not attempted:** It was found after the last change of the scheduler.
- **Test:** `tests/system/reproductions/open/stress/overload_with_distant_objects_is_not_shed.js` is an expected failure. Its limit is 10 s instead of the tester's 5 s, so that its control passes on busy CPUs.
