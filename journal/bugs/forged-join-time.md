# A modified client read a channel's chat from before its join

**Found by** the author of the earlier design, who listed it as a limit. An independent model tester showed it on real processes.

**How it showed.** A player joined a channel just after its district's outage, and resumed with a forged join time. It got chat from over
2 s before the join.

**Cause.** The client carried the time of its latest confirmed join between gateways. For a join up to that time, the next gateway trusted
the world clocks, of which one lagged by the outage.

**Fix.** The log has [the positions of a join](../event-audiences-by-log-position.md). The client carries one further position, for a join
without a barrier, and the gateway signs it for that session. A wrong signature only discards that position.

**Tests.** `fixed/events/k23_forged_join_time_reads_earlier_chat.js`, `EventDeliveryTest.OnlyASignedBoundOrdersAJoinWithoutABarrier`.
