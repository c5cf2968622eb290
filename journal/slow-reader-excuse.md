# The excuse of a rate-limited client

## Problem

4 of 6 runs of `slow_clients.toml` violated P23: objects about 85 m away were missing from the view of a
client that reads 2,000 B/s, around 7 s into the load. The checker used to skip that check for every
impaired client. It now excuses only the time that the received bytes take at the rate limit.

The histories of all four clients have the same sequence. The start of a switch is not recorded; it is
inferred from the bytes that arrive without a frame.

| Time | Event |
|---|---|
| 0.3 s | The last frame arrives. The client then activates its standby. |
| Until about 9 s | Both connections share the limit. The former one delivers about 9 kB, which the client discards. |
| About 10 s | The first 8 KiB fragment of the new connection is complete. |
| 12.7 s | The frame with the whole view is complete. |

One client received 24,917 bytes in the first 13.6 s, 92% of its limit without framing. So the profile
explains the absence, and the checker was wrong. A client records a message when it is complete, and the
checker added only the next second with bytes for the message in transit. That holds for one connection.
Here that second had a short message of the former connection, so half of the transferred bytes were not
counted. The failure is intermittent because 3 to 5 of the 10 slow readers switch, and a random tenth of
the clients is sampled. The new arrival stamps and the gateway's changes were wrong suspects.

## Options

| Option | Objection |
|---|---|
| Skip the check for rate-limited clients again | It hides a gateway that sends them nothing. Not built. |
| Always add two fragments | It excuses 8 s at 2,000 B/s, also on an idle link. Not built. |
| Judge an absence only when the object arrives | It may leave the range first, and never arrive. Not built. |
| **Add the later bytes that exceed what the limit permits since the end of the wait** | See below. |

Those bytes must have been transferred earlier. The exception is the second that contains
`impairment_end_s`, in which partial messages can't be told from new ones. It counts for at most two
fragments above the limit, so the excuse can be up to 16 KiB too large for a wait that ends shortly before it,
or if the link is saturated in between.

## Results

On a loaded 32-core machine, four to six runs at a time.

| Runs | Violate P23 before | After |
|---|---|---|
| 6 saved runs of the scenario, checked twice | 4 | 0 |
| 4 saved runs with 70 slow readers, checked twice | 4 | 0 |
| 10 new runs, and 2 with 70 slow readers and other seeds | | 0 |

`ExcuseTest.DownlinkLimitExcusesPartialMessageOfSecondConnection` fails without the change. Two more
tests require the violation on a half-idle link, and before a burst at the end of the impairment.

## The flooders

At 150 actions per second only 1 of the 10 flooders got `RATE_LIMITED`. The others spent their 10,000 of
cash, skipped 470 to 840 actions each, and stayed within the quota. With 100,000, each sends 1,460 to
1,530 actions, and 332 to 404 are refused. That is the workload of 6 of the 10 new runs.

## Not solved

- The switch harms such a client: it has no frame for 12 s, instead of one every 1 to 3 s. The protocol
  intends no switch for a failure of the client's own link. Probably the standby's short heartbeat overtakes
  the active connection's queued frames, so the standby's progress time is later.
- The advisory move p99 of the `narrow` profile was 3.6 to 6.2 s, against 2 s, in all 16 runs of the scenario. The
  cause was not examined.
