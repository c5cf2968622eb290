# `listCharacters` timed out on a slow link

- **Found by** an independent model tester of the clients.
- **Symptom.** While one district was down, a client with a round trip of 400 ms left each gateway before its answer.
- **Cause.** The heartbeat reported the gateway's worst link.
- **Fix.** A waiting connection reports shard 0, which is all that it needs.
- **Test.** `fixed/users/character_list_fails_on_slow_link.js`.
