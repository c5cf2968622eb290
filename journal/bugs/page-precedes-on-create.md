# A page had values from before on_create

- **Found by** the developer of the wait for `on_create`, by reasoning.
- **Symptom.** An object that was created during a query was listed with its default values.
- **Cause.** The read waited for earlier objects, and then listed later ones too.
- **Fix.** The leader keeps such a page, and applies to each of those entries the operations on its object up to the end
  of its `on_create`. A node runs the `on_create` of a new object at once, so that is rarely needed. An object that
  another shard has sent during the wait may be an earlier one, so the query is repeated once for it.
- **Tried and undone.** Omitting later objects showed [half of their transactions](page-omits-replaced-record.md) again.
  Listing them after a further wait of 300 ms failed seed 31 of the simulator test. Reading until a page had none never
  ended at 20 creations a second, if `on_create` waited for a lookup.
- **Tests.** `fixed/on_create/continuous_creation_starves_query` and
  `HandlerConsistencyTest.ContendedCallsEndAtRoundTripsOf60To200Ms`.
- **Regression.** At first only the new objects got those operations, so a page had half of an `on_create` that took money
  from another entry (`fixed/on_create/page_has_half_of_on_create`). Now every entry gets them. If another transaction has
  meanwhile rewritten an entry that such a call updates, the page is read again.
- **Cost.** A second wait. An object that such a call creates, or moves into the range, is not in the page.
