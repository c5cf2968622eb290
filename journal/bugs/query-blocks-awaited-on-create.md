# A query and the on_create calls that it awaited blocked each other

- **Found by** an independent model tester of the fixes to waiting handlers.
- **Symptom.** At a round trip of 80 ms, a handler that read a counter and queried tickets timed out, because their
  `on_create` changed the counter.
- **Cause.** The reservation of the counter blocked the calls that the query waited for.
- **Fix.** While a query waits for `on_create` calls, they pass its reservation. If one has done so and the answer is
  outdated, the next query waits for none, blocks them, and omits their objects. Those were created after the
  reservation, so they follow the handler.
  The job also reserves the creation of that type in its partition. The first version let only local calls pass; in seed
  21 of the simulator test, a borrowed counter blocked the calls at its lender, so a recall now names such a call too.
- **Rejected.** Only letting the calls pass: continuous creations would outdate every page.
- **Tests.** `fixed/handlers/query_blocks_awaited_on_create` and `HandlerConsistencyTest`.
- **Cost.** Such a handler takes three queries.
