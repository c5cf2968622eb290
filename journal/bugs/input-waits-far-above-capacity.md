# Far above the capacity of the leader or of every gateway, input waits over 5 s

**Found by** the model that [bounded the waits at twice the capacity](../overload-control.md). **Partly fixed.** All figures are from the simulator.

**Symptom.** Longest wait in 32 s with 20 players, one run each, before the fix below:

| Load, in multiples of the capacity in messages | Replicas | Gateways |
|---|---|---|
| 3 | 7.0 s, one election | 4.5 s |
| 4 | 17.8 s and growing, two elections | 18.4 s and growing |
| 8 | No result | No result |

**Probable cause.** At four times, a server handles 57 to 73 messages per second. Heartbeats, probes and pings don't slow with the clock, and nearly
use that up.

**Fix.** A client whose gateway reports a delay of 250 ms pings every second instead of every 500 ms, which had put a ping between any two batches of actions.
In `InputWaitTest.IsAtMostFiveSecondsForOverloadedGateways` with 40 seeds, the median of the longest wait fell from 4.3 to 3.8 s, and the maximum from 6.0
to 4.5 s. Three seeds had exceeded 5 s, and none does. The test's own four seeds pass either way.

**Failed attempts.** Batches of actions every 500 or 1,000 ms instead of 750 left 3 of those seeds above 5 s. Pings every second with batches every 1.5 s
still exceeded 5 s at four times the capacity, for either role and each of three seeds.

**Still open.** `CapacityTest.KnownDefectFourTimesTheLogsCapacityExceedsFiveSeconds` and `KnownDefectFourTimesTheGatewaysCapacityExceedsFiveSeconds`.
A fix needs every periodic message, and the timeouts that depend on it, to follow the receiver's load.

## The leader answered every queued heartbeat

- **Symptom.** `InputWaitTest.IsAtMostFiveSecondsForAnOverloadedLeader` waited 3.7 to 5.2 s with 100 seeds, and over 5 s with 7.
- **Cause.** A trace of the leader showed polls of 0.4 to 1.3 s, with up to 31 heartbeats of two nodes in each. Their replies took about a quarter
  of its time, and a longer poll collected more of them. An action needs several polls.
- **Fix.** Between two polls, the leader answers a node's first heartbeat at once, and its latest one at the poll. The same seeds wait 2.8 to 4.0 s.
- **Not built.** Link probes take almost as much time, but each may be a sample that rates the leader.
- **Test.** Seeds 9 and 57 of that test, which waited 5.1 and 5.2 s.
- **Cost.** A node gets fewer clock samples from a leader that is behind.
