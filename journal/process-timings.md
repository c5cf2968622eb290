# Process timings, and one script per machine

## Problem

On separate machines the four server stages explained only a part of the observer p99. Nothing showed
the way from a client to its node or from a gateway to its client, nor which machine was late. Each
rehearsal also needed commands that were written anew.

## Where the figures come from

Only the last option was built.

| Option | Objection |
|---|---|
| Send times in moves and frames | More bytes in every message, and a change to three client libraries |
| Histograms in heartbeats, shown by the leader's status | A leader change loses them, and they include the setup |
| A probe process on each machine | It shows a late machine, but not a late event loop |
| **A file per process, joined with the bots' history** | Two wall clocks are compared, so the result includes their offset |

An observer on the process's host sees timers and messages, so no role's logic changed. The event loop
only copies a message of inputs; a second thread parses it and writes. Inputs are sampled by character
and sequence, not by message, because a gateway resends them and only the first receipt counts. A frame
is identified by a hash of its size, head and tail. Hashes that occur twice are left out.

The recorder's own cost was not isolated. `plaza_2000.toml`, cut to 16 s, used 4.27 server cores before it
(9ac1ce1) and 3.91 with it and with other changes, one run each.

A first result, on one machine: in `one_shard_3x.toml`, cut to 16 s, the p99 from a client to its node was
27.5 ms for actions and 42.0 ms for moves, of an observer p99 of 107 ms. No server stage contains that
time. From a gateway to its client took 0.01 ms.

## The script

The operator starts one script on each machine. It runs fixed steps, and the machines exchange only
files, so there is still no service that runs commands sent to it (see
[separate-machines.md](separate-machines.md)). A driver that uses SSH was rejected because not every
cluster has it. The script was tested with three loopback addresses as machines, and not yet on real ones.
