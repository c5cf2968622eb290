# A reader of a database stopped the console during an erasure

- **Found by** an independent model tester of inputs.
- **Symptom.** Queries got status 503 and bans failed, and each retry added the whole database to the write-ahead log.
- **Cause.** The rewrite waited 30 s for the reader, on the history's thread or under the staff log's mutex.
- **Fix.** It waits 250 ms, and starts only once the write-ahead log is empty. The erasure stays pending meanwhile. The
  rewrite itself still pauses the history.
- **Test.** `fixed/erasure/reader_during_erasure_stops_console.js` and
  `DatabaseTest.RewriteNeitherWaitsForAReaderNorRepeatsItself`.
- **Cost.** A reader that starts during a rewrite and outlasts it causes another one.
