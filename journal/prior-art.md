# Prior art

Read before the design was fixed. The first table lists sources of which at least an excerpt was
opened; the second lists ideas taken from memory, without opening the source.

| Source | What it shows | What Nimbara takes |
|---|---|---|
| Kleppmann's fencing tokens (*Designing Data-Intensive Applications*), and slides on Chubby's sequencers | A lease can't stop a paused holder. The storage has to check a number that rises with each grant. | The log both grants and checks, so there is no window between the two. It demands equality with the current epoch, not "at least the highest seen". |
| BookKeeper's wiki page on fencing, and its fix for issue 2614 | Recovery must fence the writer before it reads, or the writer adds confirmed entries behind the reader. One unfenced read path was enough to lose data. | A takeover is one record that closes the session and resolves its objects at apply time. There is no separate read step to forget. |
| Michael, Ports, Sharma and Szekeres, "Recovering Shared Objects Without Stable Storage" (DISC 2017), abstract | An operation recorded at a quorum may not persist once members recover without their state. A quorum must be free of recoveries between its responses. | Incarnations, and a restarted replica that neither votes nor acknowledges until verified. See `docs/internals/consensus.md`. |
| Jepsen's summary of NATS 2.12.1 | Acknowledged writes were lost through a lazy default `fsync`, and through a corrupted file on a minority that then led. | No setting disables the sync. Damage is never read as a torn tail; the replica rejoins under a new identity. |
| EVE University's wiki and press reports on EVE Online's time dilation | Slowing the clock keeps requests fair under overload. It slows every system on the same node, and timers that run on wall time expire during slow motion. | The clock rate belongs to a partition, not a node, and other partitions move away first. The floor is 10%. |
| Star Citizen wiki, "Replication layer" | Clients and servers both connect to a layer that holds the state, so a server crash drops nobody. | The star topology. Nimbara also makes that layer durable before anyone sees a change. |

| From memory | What Nimbara takes |
|---|---|
| Ongaro's dissertation | Pre-vote, check-quorum, single membership changes, the leader's write in parallel with replication. |
| Kafka's producer epochs and sequences | A gapless sequence per session makes retries idempotent across a leader change. |
| Delos's seal | Closing is one-way. A closed session never reopens; the node starts another. |
| TigerBeetle and FoundationDB | Production logic behind one I/O interface, so that a seeded simulator runs it. |
| SpatialOS's authority handover | A handover needs the old owner's last write. Here the handoff is a record in the old owner's own session, so it follows that write by construction. |
