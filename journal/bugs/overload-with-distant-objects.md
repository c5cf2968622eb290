# An overload is not shed if some actions need an object on another node

- **Found by:** an independent model tester, in [the last client record](../final-record-0.6.0.md#the-open-bug).
- **Symptom:** At three times the capacity of two nodes, with every fourth action reading another player, input waited 22 to 28 s. Nothing was lost.
- **Probable cause, read and not traced:** An action that waits for an object is never shed, its player's later actions wait behind it, and the backlog's age restarts whenever no actor is deferred.
- **Fix:** [One fair queue per node](../admission.md), which found two further causes.
- **Test:** `AdmissionTest.OverloadWithDistantObjectsIsShed`
