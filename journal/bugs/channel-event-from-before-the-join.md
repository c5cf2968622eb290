# A player received a channel's event from before its join

**Found by** an independent model tester, in a record of clients under faults.

**How it showed.** A host with the leader and the player's gateway paused. One timer emitted to a channel, and another added the player
0.1 s later. An unmodified client got the event.

**Cause.** After the switch, the gateway had no log position for the join. It compared the event's save time, which the failover had
delayed, with the time at which the join had run.

**Rejected.** Comparing the two run times: chat that ran before a join and was saved after it must arrive.

**Fix.** [Log positions order the two](../event-audiences-by-log-position.md), and no clock does.

**Tests.** `fixed/events/channel_event_precedes_join.js`, `EventDeliveryTest.SkipsChatFromBeforeTheJoinWhoseWorldTimeAndReceiptAreLater`.
