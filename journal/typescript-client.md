# The TypeScript client

## Problem
Browser games and Node services had only the wire protocol. A client has to decode packed rows, keep
two connections, resend exactly once, and hide a 50 ms step and update intervals of 50 to 500 ms.

## Messages
| Option | Verdict |
|---|---|
| protobufjs, as in the audit | Its 64-bit integers need the `long` package, and its types a second generator. Not tried here. |
| protobuf-es (chosen) | `bigint`, discriminated unions for `oneof`, and a plugin for Debian's `protoc`. Its decoder is reflective, which matters little: rows, the bulk of a frame, are decoded directly. |

The current generator (2.17) requires Node 22 and Debian 12 has Node 18, so it is pinned to 2.5.2.
For the same reason playwright-core stays at 1.57. typescript-eslint does not accept TypeScript 7, so
TypeScript is 5.9.

**Wrong guess:** ids would fit a `number`, because the live map sends them as doubles. They have the
shard in the top 10 bits, so every id outside shard 0 exceeds 2^53. Ids are `bigint`, which also
tells an object from an integer in a script's arguments without a wrapper type.

## Results as values
A refusal resolves the promise. Refusals are ordinary (the partner has walked away), and a rejection
that nobody awaits ends a Node process. Only the end of the session rejects, because only then is the
outcome unknown, and that rejection is marked as handled.

## Interpolation
A buffer of snapshots rendered at a fixed delay is the usual design. It needs a time for each sample,
but ticks are not times, and one delay would have to cover the 500 ms tier for all objects. Instead
each update starts a segment from the displayed pose, lasting the object's last tick gap plus 50 ms.
A slow clock skips ticks, so the gap already follows the clock rate. It costs two poses per object.
With 0 to 20 ms of jitter the displayed speed stays within 25% at intervals of 50, 200 and 500 ms
(`tests/typescript/motion_test.js`). It cuts corners slightly. The buffer was not built.

## Prediction
A move is a velocity that holds until the next one, so there are no per-tick inputs to replay: the
client must know which local time a saved pose corresponds to. Anchoring that on the latest saved
move's send time would jump by up to a step with each move, which is 1.5 m in a car that steers at
30 m/s. The offset between ticks and local time is therefore averaged, and reset when it is wrong by
3 steps. Against a model of the server the displayed position stays within one step's distance of
the ideal one, for round trips of 0 to 300 ms and clock rates of 1 and 0.5.

A door's position in the view is rounded to 1/32 m, and a box that contains a point does not block
it. A character that the server had stopped at the exact face could thus be predicted through the
door. The predicted door is half a view unit smaller.

## Shared test vectors
The expectations were written from the protocol's description, not recorded from a decoder. They
found that the TypeScript reader took handles modulo 2^32, and so accepted a record that the C++
client refused. One vector covers a fault that reading the C++ client had shown: it ignored a changed
definition, also in the welcome of a switch.

## Cost
One recording of a 424-player view (977 objects, 277 updates per frame) was replayed on a heavily
loaded machine. The expected hot spot was the reflective Protobuf decoder. The profile instead had
prediction's search for obstacles at the top, with over three times the samples of the rows: it
scanned every building of the city and every object in view, each frame. The view now keeps a set of
its doors, and the buildings within 128 m are cached.

| p50 per frame, alternating runs | 1 | 2 | 3 |
|---|---|---|---|
| Full scan | 320 µs | 238 µs | 207 µs |
| Door set and building cache | 77 µs | 146 µs | 122 µs |

The two changes were not measured separately. At 20 frames a second the rest is under 0.3% of a core,
so it was left alone.

## Redialling in a browser

The client redialled after 50 ms more with each failure, up to 500 ms, and gave up a dial after 2 s.
Chromium's `WebSocketPerProcessThrottler` delays a new socket by 1 to 5 s times 2^(n - 16), where n is the
recent failures per success, up to 16. That schedule reached 16 failures after 6 s of outage, or of one dead
standby gateway. From then on the 2 s timeout cancels three dials in four before they start, and each
counts as another failure.

| Option | Flaw |
|---|---|
| Back off to 30 s, so that the browser never delays | After a long outage the player waits longer than the browser would make them |
| Probe with `fetch` before each dial | Needs a CORS answer from the gateway and a wider content security policy in every page |
| Two schedules, and a dial timeout that allows for the browser's delay after 12 recent failures | A standby returns up to a minute after a gateway that was down for minutes |

Chosen: the last. `redial_test.js` models the delay at its maximum; no real browser's delay was timed.
