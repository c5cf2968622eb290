# When a gateway reads its players

**Problem.** A gateway read its players' sockets every millisecond. In the festival that took 1,000
wake-ups per second and gateway, and `epoll_wait` and `recv` were 13% of the gateways' CPU. Each read
also woke the leader. Yet an input matters only at the next step.

## Options

A scratch server with 500 loopback clients, each of which sends 30 bytes and receives 3,000 bytes at
20 Hz. The figures are CPU µs per client and slot, in two runs on a loaded 32-core VM.

| Reads | Congestion control | Reading | Sending |
|---|---|---|---|
| Level-triggered, every 1 ms (before) | BBR | 8.1, 7.9 | 26.5, 25.1 |
| Edge-triggered, every 1 ms | BBR | 6.8, 7.8 | 26.1, 21.3 |
| Level-triggered, every 10 ms | BBR | 4.9, 5.4 | 24.7, 20.4 |
| **Edge-triggered, every 10 ms** | BBR | 4.3, 4.6 | 23.4, 20.7 |
| The same | CUBIC | 4.0, 4.2 | 23.9, 21.3 |
| The same, with frames of 300 bytes | CUBIC | 4.7, 4.6 | 24.8, 23.1 |
| The same, with reads and sends batched by io_uring | CUBIC | 5.2, 4.6 | 24.2, 18.0 |
| One `recv` per socket and slot, without epoll | CUBIC | 3.5, 3.4 | 26.2, 20.5 |

The last row is the floor for reading. Nothing changes the cost of a send, not even its size: on
loopback the sender runs the receiver's TCP and wakes it. CUBIC was expected to save BBR's pacing
timers, and io_uring the system call entries; neither gain exceeds the noise.

## Chosen

The gateway knows each step's deadline from its leader (`InputSchedule`). It reads after half of the
remaining time, at least every 8 ms, once 0.3 ms before the deadline, and then every 0.5 ms until 1 ms
after it. One read per slot would save 1 µs more, but an action needs time for a handoff before its
step. After a read that finds nothing, the next input wakes the gateway at once.

`bench/peers/all_see_all.toml` at 63f1d09 on an idle 8-vCPU VM, with 4 vCPUs for the servers,
alternating. Both variants are edge-triggered.

| Reads | Servers' cores | Observer p99, ms |
|---|---|---|
| Every millisecond | 1.13, 1.03, 1.11 | 68.7, 61.1, 63.8 |
| **By the deadline** | 0.93, 0.98, 0.97 | 60.4, 60.9, 60.7 |

A festival gateway's main thread now wakes 300 to 500 times per second. The cost is that a client's
round trip to its gateway looks up to 8 ms longer.
