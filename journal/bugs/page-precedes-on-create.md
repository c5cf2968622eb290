# A page had values from before on_create

- **Found by** the developer of the wait for `on_create`, by reasoning.
- **Symptom.** An object that was created during a query was listed with its default values.
- **Cause.** The read waited for earlier objects, and then listed later ones too.
- **Fix.** A read whose page lists such an object waits again. A node runs the `on_create` of a new object at once, so one
  batch usually has both transactions. An object that another shard has sent during the wait may be an earlier one, so
  the page names those, and the query is repeated once for them.
- **Tried and undone.** Omitting later objects showed [half of their transactions](page-omits-replaced-record.md) again. Listing
  them after a further wait of 300 ms failed seed 31 of the test.
- **Tests.** `HandlerConsistencyTest.ContendedCallsEndAtRoundTripsOf60To200Ms`.
- **Cost.** A query waits for as long as its page always has an object whose `on_create` waits.
