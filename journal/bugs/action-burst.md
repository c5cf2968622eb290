# The burst of the action limit

**Problem.** A client keeps up to 1,024 actions during an outage, and the burst was 128. After 13 s of
outage, a client that had kept 10 actions per second got `RESULT_RATE_LIMITED`.

| Option | Consequence |
|---|---|
| Credit the time for which an action waits in the gateway | A new gateway hasn't seen the wait, and none sees an outage of the client's own link. |
| Let the client state each action's age | A modified client states any age. |
| A burst of 1,024, the client's own limit (kept) | An idle player may send 1,024 actions at once, 64 per round trip. The cost of that was not measured. |

Each login or activation got a full bucket, so a client that switched once a second would have had 1,024
actions per second. A gateway now keeps an account's buckets until they are full again.

A refusal has no transfer and no event, so the history writes no entry for it.
