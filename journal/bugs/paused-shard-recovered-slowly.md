# A shard needed over 5 s to serve after a long pause

- **Found by** an independent model tester that checked clients' records.
- **Symptom.** After a pause of 90 s, input waited 6 to 7 s more on busy CPUs, and under 5 s on idle ones.
- **Cause.** Each replica started a TLS handshake for every abandoned dial in its accept queue.
- **Fix.** An accepted peer connection that its dialler has closed is dropped before the handshake. With the three
  replicas on one CPU, the wait fell from 10.5 and 12.1 s to 0.9 to 1.0 s.
- **Tests.** `AbandonedDialTest.GetsNoHandshake` checks the cause. `fixed/replicas/paused_shard_recovers_slowly.js` checks the wait, and
  confines the replicas to one CPU, since three idle ones hid the bug.
- **Cost.** One `poll` for each accepted peer connection.
