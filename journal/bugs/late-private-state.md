# A private state was outdated after the drain

- **Found by** the simulator, in about one of 300 random runs with round trips of 60 to 200 ms.
- **Symptom.** A client's balance or inventory differed from the log's about 1 s after its last change.
- **Cause.** In the traced run, the client got no frame for 1.17 s while its gateway moved the session to another thread, whose feeds
  needed about six round trips. The state then arrived. The test's drain of 1 s assumed short links.
- **What failed.** The first change lengthened the drain, which hid any latency below 2.6 s. The first assertion was too
  strict for a character that crossed a border several times a second, because each shard needs a subscription.
- **Fix.** That change is reverted. `PrivateStateAudit` limits the latency of every change from the start of the drain on: 100 ms and two round
  trips after the save or the last crossing, or eight round trips if the session moves. The product is unchanged, so such a move still pauses a client.
- **Test.** `SimulatedViewTest.RandomFaultsAtLongRoundTripsViolateNoViewPromise`.
