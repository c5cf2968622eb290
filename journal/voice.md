# Voice

## The problem

Roleplay is spoken, and the city had no voice. Voice must work in a crowd, survive the failure of any process, and never delay
a tick. Prototypes on two cores of a busy machine chose the design, with 100 speakers among 400 users and 30 listeners each:

| Server | Cores | Loss |
|---|---|---|
| Mumble 1.3.4, with fixed whisper targets | 1.0, saturated | 4-7% |
| The same, with targets resent every 200 ms | 1.0, saturated | 28-37% |
| A relay with one datagram per frame | 0.94 | 0.5% in the best of three runs |
| A relay with one datagram per listener every 20 ms | 0.20 | 0 |
| The same over TLS and TCP; over QUIC | 0.34; 0.39 | 0 |

The whole gain is the bundling, which adds 10 ms on average. Mumble also has no browser client. Janus mixes or sends a packet per
stream, and mediasoup and LiveKit have no Debian package; none of the three was run.

## Where positions come from

| Option | Outcome |
|---|---|
| The feed: coarse cells, and a holder topic for each client (reasoned about) | A holder topic has the inventory, the balance and the login nonce. An anonymous hello would make the leader copy an object. Following a character across districts needs the gateway's locator. |
| A ticket that the gateway signs (reasoned about) | It needs a further key and its rotation, and a ban still needs the saved state. |
| A roster of the online characters, which each leader scans 10 times a second | Chosen. Authentication is a local lookup, and the credential permits one request. It costs the scan, and up to 100 ms of lag. |

The server pulls. A pushed roster would queue for a paused server, which would then take old replies for current ones.

A server that hears no leader can't tell a failover, in which nothing is saved, from its own isolation. It keeps the roster for 5 s.
A shorter time would make a slow failover audible, so the lag of 0.5 s holds only while the server reaches the leaders.

Memberships are channels, with the names `radio`, `radio:…` and `call:…`. A flag in the world files can't cover the channels that scripts
name at run time, and voice on every channel would open each text channel to shouting. A mute can't be a channel, because a player may
leave any.

## Several servers

| Option | Outcome |
|---|---|
| Each server has an area (reasoned about) | A player who drives changes its connection, and one crowd still needs a split by players. |
| Each server subscribes to the speakers that its listeners hear (reasoned about) | The first frames of each utterance wait for the subscription. |
| Each server has random players, and gets every frame | Chosen. A server's cost is its messages to listeners. It receives 4 kB/s for each speaker in the city, so 10,000 speakers would need a filter. |

A client has no standby connection: a dial takes four round trips, which the required gap of 2 s allows.

## Stale audio

A socket buffer holds 64 KiB, which is 18 s of one speaker, so the length of the send queue can't reveal a stall. Listeners acknowledge
every tenth message instead. In the other direction, the first plan was to keep only a speaker's newest frames. That still plays the end of
what was said seconds ago, so each message has its sender's clock. The same filter drops the backlog of a paused server and of a link
between servers.

## Measurements

`voice_benchmark` ran on 3 to 6 vCPUs that it shared with compilers. [performance.md](../docs/performance.md#voice) has the main figures.

| Run, with 100 speakers in a square of 60 m | Within 200 ms | p50; p99, ms | Cores |
|---|---|---|---|
| 200 players, 80 ms, no loss | 100% | 97; 126 | 0.19 |
| The same with 1% loss and BBR | 98.3% | 97; 208 | 0.21 |
| The same with Reno | 97.6% | 99; 218 | 0.19 |
| 400 players, 80 ms, 1% loss, one server; the load generator, the link and the city share two CPUs | **96.0%** | 109; 241 | 0.32 |
| The same with two servers, and four CPUs for the rest; three runs | 97.3, 97.8, 97.2% | 99-103; 215-222 | 0.39-0.42 |
| 1,000 players on loopback, one server; two runs | 99.8, 100% | 34-41; 92-139 | 0.62-0.74 |

TCP repairs a loss in about 120 ms: the next segment follows after 20 ms, and its acknowledgement and a reordering window take the rest. On top of 97 ms,
that makes one or two frames late for each loss on either leg. So about 98% is the limit of this transport, and 99% needs datagrams or a second
connection. WebTransport was not built, because the required 97% is met, if narrowly. CUBIC, which is Debian's default, was not
measured: this machine permits only BBR and Reno in a network namespace. It has no netem either, so the benchmark reflects packets through a TUN device.

With 1,000 listeners, a server spends 54% of its time in the kernel, which on loopback includes the receiver's TCP, and 18% in OpenSSL. That
is 12 to 15 µs for each message, of which choosing the speakers is a few percent. So the cost follows the listeners, and hardly the frames.
A leader's scan of those 1,000 characters took about 0.14 ms, from only 11 samples of a profile.

On an idle machine, one server carried 2,000 listeners at 10 µs per message, and two servers needed 0.9 core for 1,000 each. That
difference is not traced. A run with 10,000 players ended at that machine's limit of open files.

After a kill, the gap of 0.86 s has four round trips for the new connection, and 100 TLS handshakes at once on a shared CPU. A pause adds the
timeout of 0.6 s. The goal of 0.5 s needs a standby connection, and for a pause more frequent heartbeats.
