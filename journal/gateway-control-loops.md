# Control loops of gateways and clients

## Problem

With [10,000 players on 10 gateway machines](ten-thousand-players.md) and no fault, clients switched 35,000 times in 40 s. Each switch
costs a first frame, a TLS handshake and snapshots from the leader. The report had only that total, and postponing the returns had not changed it.

## Every cause of a switch

The `detail` of a `switched` event now names the cause, and the report counts each.

| Cause | Who decides | What triggers it |
|---|---|---|
| `closed` | Gateway or network | The active connection ends |
| `silence` | Client | No message, or no answer from the log, while the standby has both |
| `slow` | Client, if its gateway sets `is_slow` | The standby has a lower delay |
| `recovery` | Client, unless the standby sets `is_recovering` | The return after one of those three |
| `advice` | Leader and gateway | New areas, a character that crosses a border, or a login at the wrong gateway |
| `session_count` | Client | Unequal gateways, without advice |
| `thread` | Gateway | A thread starts or stops, the threads' areas change, or a character crosses their border |

The leader's slow verdicts move nobody; they only report. A redial of a standby is no switch, but follows each change of the advice.

## Reproduction

The first model had only CPU steal, on 20 gateways whose threads were 80% busy. It made 3 switches in 40 s, because a full gateway
[already repels clients](gateway-threads.md). But the logs of the real run showed threads at 40 to 60% of a CPU, which waited only 1 to 11 ms for it,
and had delays of 60 to 130 ms. The delay was in the machines' network, which their own CPUs serve, so it depends on the load without showing in a thread's CPU time.

With such a queue in each machine, the simulator made 2.9 to 4.6 switches per player in 40 s; the real run had 3.5. **Departures and the thread moves that they cause were over 90%,
and returns under 6%.** All clients of a slow gateway left within 650 ms and overloaded its neighbors, whose clients then left too. That explains why postponing the returns did nothing.

## Options

| Option | Result |
|---|---|
| A budget of moves in each client (reasoned about) | Bounds the rate, but each wave still overshoots, and a client without budget can't leave a real fault. |
| Always shed gradually, and stop once the delay falls (reasoned about) | The delay follows the load after 1.5 s, so a gateway with a real fault would keep clients for 8 s instead of 2. |
| The leader orders each departure (reasoned about) | Adds a report and a plan, up to 750 ms, to every fault, and needs a leader. |
| Areas weighted by each machine's capacity (reasoned about) | Steal changes every few seconds, and each division moves a quarter of the city. |
| **The leader publishes limits in advance, and the gateways apply them** | Chosen. Clients did not change, since `is_slow` and `is_recovering` already gate their moves. |

`MovePacer` has the rules. A gateway sets `is_slow` only above 1.5 times the gateways' median delay, plus 20 ms. One slow gateway still loses all clients at once. A second one within 5 s
is a *contention*: the slow gateways then share departures of 1.25% of the sessions per second, and a gateway admits few planned moves, and none while it is 10 ms above the median.
Moves on advice are always limited to about 2% of the sessions per second, or 100.

Gateways without `--advertise` [got the limits later](bugs/unadvertised-gateways-exchange-clients.md).

## Measurements in the simulator

Each row has 800 players, 40 s and one run. The machines' networks are 80% loaded, or 70% in the second row, where the leader's delay also varies by up to 60 ms.

| Gateways; threads of each | Before | With the limits | Also stable thread areas |
|---|---|---|---|
| 10; 4 | 3,668 switches, of which 1,480 `thread`; p99 630 ms | 609; 215; 485 | 452; 125; 502 |
| 10; 4 | 3,058; 1,291; 624 | 510; 228; 333 | 383; 123; 343 |
| 20; 2 | 2,315; 121; 680 | 153; 1; 448 | |

The p99 is from a move until its player sees it. It stays high, because some machines have more load than capacity. A thread's area now changes only if it has grown,
so clients that leave and return move no others. Four further runs, with new seeds and network loads of 55 to 80%, compared the code before with the final one:

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Switches | 2,747 to 433 | 2,772 to 516 | 2,961 to 405 | 2,233 to 349 |
| p99, ms | 1,210 to 866 | 596 to 506 | 564 to 408 | 561 to 560 |

`GatewayStealTest` has 640 players for 30 s. With threads at 50% and 80% of a CPU, it had 1,364 and 303 switches before, and 179 and 30 with these changes.

## What separate machines then showed

The first run with the limits had 5,134 switches in 30 s: 2,488 `thread`, 1,540 `advice`, 921 `slow` and 185 `recovery`. A run of the former code on other machines had only 3,198, so the
storm depends on the machines, and **these runs don't measure the gain**. Their logs showed three more faults:

| Fault | Change | In the simulator |
|---|---|---|
| After a loss of the leader, gateways got their snapshots in turn. The later ones looked slow and silent, and their clients requested more snapshots elsewhere. | That wait counts as neither for 3 s. | A client stays for 2.9 s, and has left after 3.5 s |
| The logins began before the first directory, so none was redirected. | Above 32 sessions, a login waits up to 2.5 s for it. The first one waits for the sample of characters. | 121 players: 80 switches before, 0 after |
| The login's contention was retained for 60 s, so a gateway with 46% steal then lost its clients slowly. | It is retained for as long as it has recurred, from 10 to 60 s. | |

A later run had 4,165 switches during its load: 1,425 `thread`, 982 `slow`, 961 `recovery` and 797 `advice`. Its log named only two gateways as slow, one at a time,
and the areas never changed.

## A lost gateway

Its area fell to the preceding gateway, and the advice sent its clients there. All areas changed 4 s later, and again at its restart. The area now stays vacant for 20 s, in which its clients stay on their standbys.
A restart of one of 8 gateways with 48 sessions each caused 269 switches before, and causes 95. Each report names the next gateway of the directory, so a new leader also knows the area of a gateway that
failed together with the former leader.

## Every gateway overloaded

[Earlier](overload-control.md), input had no result in 15 s if each clock read of the gateways cost 8 ms. A trace of each poll showed that the switches were only one of three loops:

| Loop | Change |
|---|---|
| A round was interrupted for inputs after each frame, and each interruption read a backlog of over 1 s. | A thread whose reads are three steps apart finishes its round. |
| Clients pinged their standby every 300 ms without awaiting an answer, which was half of the messages. | One ping at a time, at most one per four round trips. |
| The standby answered late but reported a low delay, which it measures only after a poll. | Heartbeats include the backlog. A client waits four times that, up to 2 s, if its own round trip confirms it. |

The three were not measured apart. These are the longest waits, with 40 seeds unless stated:

| Version | Median, s | Maximum, s |
|---|---|---|
| Those changes, but a backlog only above 150 ms, and interruptions until one was long (12 seeds) | 6.5 | 9.7 |
| Those changes | 4.2 | 5.5 |
| Also batches of actions every 480 ms instead of 750 | 3.9 | 5.7. Rejected: at twice the leader's capacity, a gateway then redialled and the leadership moved. |
| Also pings every second if there is nothing to acknowledge | 4.2 | 5.6. Rejected. |
| **No read of the wall clock for a character without a ban** | 3.7 | 4.7 |

The last row only reflects the cost model. The wait grows with the cost: it was 1.0 to 1.3 s at 3 ms, and 1.8 to 2.5 s at 5 ms. **At 10 ms it still exceeded 5 s** before the last row, and was not measured since.

## An overloaded leader

A throttled partition still filled its window of 8 steps, and late actions were flushed in records that no window counted. With batches every 480 ms, the longest wait of 40 seeds was 5.5 s. It was 5.1 s
with a window of 4, 5.4 s without those records, and 4.2 s with both. With 750 ms it is 3.3 to 4.3 s; 12 seeds had 3.2 to 4.8 s before. Later changes of the leader raised that to 3.5 to 4.7 s.
With one step between the two late ones instead of 3, it was 3.2 to 4.6 s, and with a window of 3 too, 3.3 to 4.2 s. That was rejected, because a payment then waited 5.7 s
beside a node on a slow link. **So the slack is still small.**

## Review

A [later review](redesign-review.md) found that the wait beside an overloaded standby kept clients on a failed gateway for over 5 s. It now ends 4 s after the last progress.
