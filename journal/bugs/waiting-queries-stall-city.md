# Thousands of waiting handlers stopped the city

**Found by** an independent model tester of overload. With 15,000 querying timers a bystander waited 137 s, and none completed.
A district's outage collected as many. 4,000 pages of 250 kB moved the leadership 13 times, 100 saturated a link of 100
Mbit/s, and 1,100 queries of a migrating index blocked every other query.

**Cause.** Each reply scanned and polled all jobs, and every unanswered request was repeated and answered again. Nothing
limited the requests in flight, except the leader's 1,024 rounds, which unready indexes kept for ever.

**Fix.** The node limits its requests per index, the leader answers each once, and a reply wakes only its job
([design](../waiting-handlers.md)).

**Tests.** `WaitingHandlerTest`. The testers' five scripts pass; they take 20 to 65 s and depend on the load, so they are not kept.
