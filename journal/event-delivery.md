# Delivering events once

**Problem.** The feed carries state: after a leader change, a queue overflow or a gateway switch the
receiver gets a snapshot, and nothing that happened in between matters. A chat message is not in any
snapshot. It needs a position in a sequence, and somebody who still has it. With districts there is a
second problem: a gateway links only to the shards near its players, but a radio message from any
district must reach it.

**Options for the path from replica to gateway.**

| Option | Why not |
|---|---|
| Events by topic: the area's cells, a channel topic, the holder topic | A standby gateway has none of the player's topics, so every added topic needs its own replay from the client's position, merged in order with the live events of the others. |
| Events in the receiver's state, like action results | Exactly once for free, but one chat message in a crowd of 400 is 400 writes across owners. |
| Every gateway links to every shard, without topics | The first design, and posted as such. It was dropped before any code, because a gateway's connections must not grow with the city. |
| A saved message to an object in shard 0 that emits the event again | Durable, but two more commits, a special object, each event twice in the history, and an outage of shard 0 would silence the whole city. |
| Windows of recent events, sent whatever the topics (kept) | |

A shard has an area stream, which goes to its own gateways, and a city stream, which its leader also
sends to the other leaders. The first relay sent directly, which links every pair of leaders while
anybody talks: 65,000 pairs with 256 shards. It now passes through shard 0, at the price that an outage
of shard 0 delays the events of far districts, and loses them after 15 s. All hops use one rule: on every new connection the sender repeats
its whole window, and the receiver appends what is above its last index. Each source delivers a
gapless run, so a gateway can merge the copies from several shards by index alone. No hop has an
acknowledgement, and `Subscribe` has no cursor: the first version had one, but a repeated window is a
few kilobytes per leader change.

The cost is that every gateway receives all channel and character events of the city. That is about
100 bytes per chat message. It was not measured under load; a script that emits a character event per
player and step would make it matter, and should use a field instead.

**From gateway to client.** A session has an index per stream into the gateway's window, and no
queue. The frame that has the events also has the new indexes, so a client can't have one without the
other and needs no set of seen ids.

**Mistakes found while designing.**

- The client's position first was the last event that it had received. A player who heard nothing for
  a minute would then, after a switch, be sent everything said at its new location in the window. The
  position now advances over skipped events too, and forces a frame after 1 s.
- The window first had only a size limit. The client supplies the position, so it could have read
  hours of a quiet channel or room. An age limit of 15 s bounds that; signing the position would not,
  since an old signed one is as good. The age travels with the event, because a repeated window would
  otherwise look new at each hop, and the hops share no clock.
- A teleport opens a link to a new shard, whose repeated window contains what was said there before.
  Area events from before a jump of the viewpoint are skipped.
- The feed exists only on the leader. The windows had to live one level up, on every replica.
- A replica that restarts from a checkpoint can't know whether events preceded it, and reports a gap.
  A gateway ignores a gap below the index that it had reached in that shard's feed. For relayed streams
  it has no such index, so the flag can be false there.

**Checks.** 36 simulated runs kill or pause a gateway, the leader and the speaker's node at nine delays
after a chat, and compare each client's events with the expected list. They passed at the first try, so
two mechanisms were removed to see whether the tests can fail: without the replay after a switch that
test fails, and without the relay the test with four districts does.

## A client that rewinds

The first version judged a replayed event by the character's present memberships. A modified client
could join a channel, resume at position 0 and read the 15 s before its join. Signing the positions
would not help, since the client can keep an old signature. Each membership now has the world time of
its join, and a channel event that of its transaction. The gateway allows 250 ms between the clocks
of the two nodes, so that an honest member misses nothing. The same cure for area events needs each
character's past positions at a gateway that has not seen them, so that part was a stated limit in 0.2.0.

A second way to the same leak needs no switch: a client that stops acknowledging gets no frames, walks
somewhere, and reads its backlog there.

| Option for area events | Why not |
|---|---|
| A signed position with the pose at that time | An old signature is as good as a new one, and says nothing about when the character arrived. |
| Deliver only if the character can't have arrived since, at its top speed | Vehicles, portals and teleports make every event doubtful. |
| Allow a rewind only to the last saved move | Passengers and portals move without one, and the slack is the leak. |
| The replica lists an event's listeners when it applies it | Exact on one shard, but it doesn't know the listeners across a border. |
| A coarse trail in the character's saved state | A state write every few metres for every player. |
| The standby gateway mirrors the character | Twice the private feeds, and a reconnection without a standby has nothing. |
| Replicas keep trails in memory, and a gateway asks for a delayed event (kept) | |

The applied record already lists every moved player, so a sample costs a lookup and 40 bytes, or 16 KB
for a player who moves for the whole 20 s. Sampling once per metre was dropped on paper: a listener that
stops at 19.5 m, with its last sample at 20.3 m, would lose the chat. A client that reads every round never causes
a request. A trail ends at an import and names the source shard, and the next request asks only for lower
epochs, so the chain ends also for a character that went back and forth.

## Events lost without a gap

The audit saw one lost channel event in 26 short runs. The suspected cause, a gap that was suppressed while
the cursor was 0, was real, but reading the whole path found four more.

| Cause | Fix |
|---|---|
| No gap while the cursor is 0 | A gap has the age of its newest lost event, and counts if that is after the login. Reporting it always would flag every login. |
| The relay sent nothing while its window had no event, so a gap never left its shard | Gaps are relayed. Shard 0 therefore keeps its links open. |
| A batch was dropped on a full link, or by a receiver between two leaderships, and the next batch moved the receiver past it | The relay waits for room. A batch names its predecessor, and is ignored without it. |
| Ages came from the world clock, which jumps after an outage. An event could look older than a later login. | Own windows advance by the smaller of the world clock's and the wall clock's steps; relayed ones use the monotonic clock. |
| A script's area event far from its shard reached only that shard's gateways | It travels in the city stream. |

The last three were found by reading, and never seen in a run. With chat in its workload, the simulator then
found three mistakes in these changes: channel events overtook an area event that waited for a trail; a
teleport that sealed in the same record was missing from the trail (7 of 800 seeds); and after a restart
the first record aged the checkpoint's gap by the whole world time, which hid it (1 of 4,000).

## A trail that took one frame per crossing

One of 115,000 seeds (404579 at 4a211da) reported a lost channel event. The first guess was a wrong position
in a trail, but nothing was lost: the event still waited behind an area event when the run ended, 2 s after
the last fault. Its listener had changed shards 25 times, and the gateway asked for each earlier stay only
in the next frame's round, so two trails took about 1 s each. Beyond 60 crossings the 3 s timeout would have
reported a gap with every shard healthy. The gateway now sends the next request when it gets the reply. The
seed passes with only that change; the simulator's drain is unchanged.

## A join between a chat's run and its save

One long audit on four shards lost a channel chat without a gap flag. The speaker's node ran it while its
shard had no majority, and the log saved it 2.06 s later. The listener, in another shard, joined in
between. The gateway compared the join with the transaction's time, and took the listener for a client
that rewinds. `bench/checker` had the same rule, so 150,000 simulator seeds passed; only the audit, written
from the documents, judged by the save.

Both now use the later of the transaction's and the record's world time. After a whole shard's outage
even that is too early, until the leader hears of another shard's clock. The gateway therefore also notes
when it last lacked each membership, and raises the gap flag if that contradicts the world times. Sending
the event instead would be better for the player, but the simulator's checker has no clock by which to
accept it. The first version noted when it first saw the membership, and so raised no flag after a
gateway switch. A resumed session now counts as a member all along, so a client that rewinds gets a flag.

## A trail across a stop of the world clock

One of 150,000 seeds (2111407 at 71b5a85) delivered a local chat to a player who had teleported away 1.37 s
before its save. The checker was right. Shard 0 had lost power, and saved the chat at world time 2.55 s,
before it heard of another clock; shard 1 had saved the teleport at 2.74 s. The gateway corrects such a time
to the trail reply's world time minus the event's age. That assumes that the world clock of the listener's
shard kept running, but shard 1 then lost power too. It rebuilt the trail from its log, the correction gave
0.99 s, and the gateway used the sample before the teleport.

| Option | Why not |
|---|---|
| Reply with the leader's clock instead of its last record's time | That clock had stopped too: about 2.55 s by calculation. |
| Report a gap if the correction is far below the event's time | It would catch this seed only because the reply preceded shard 1's next record by 30 ms. |
| A restarted shard saves nothing until it hears of another | One shard's outage would stop others. |
| A replica drops its trails when the world clock has stopped (kept) | |

Only the last was built. A stop is a rise of wall time minus world time by more than 250 ms, checked at each
record and at the start of a leadership. The client gets the gap flag. A wall clock step, or that much skew
at a failover, looks the same, and turns the delayed area events from before it into a gap as well. A city
with one shard has one world clock, and keeps its trails.

## Trails and events on different clocks

Reading found three related cases, and writing their tests two more. All came from reducing two clocks that
disagree to one guessed time.

| Case | Before | Fix |
|---|---|---|
| A trail continues in a former shard through an import after the stop | Wrong position in a unit test | Each stay has its own clock reading. A stay whose clock is behind the event's gives a gap. |
| A reply's last record is old although the clock ran | Chat delivered after the departure, on four simulated shards | Only the leader replies, with its current time. |
| A stop directly after a loaded checkpoint | Never a wrong position | None. The only sample before the stop is the checkpoint's, which held throughout it; an earlier time finds no sample. |
| The listener's shard saves a move while behind, and then catches up | Chat delivered before the arrival, on four simulated shards | A forward jump drops the trails as a stop does, also if no record follows it. |
| An age is too low, since a shard measures it at its last record | Later position in a unit test | In the event's own shard the world time is exact, and the age is ignored. |

Between two shards, the gateway now takes every sample from the event's world time to the time that its age
gives. It sends the event if all are in the area, skips it if none is, and otherwise reports a gap. The first
version reported a gap for any move in that interval, which would have flagged every walking player. The
leader's time alone would have made the last case worse: with one shard, the old record's time had cancelled
the error of the age.
