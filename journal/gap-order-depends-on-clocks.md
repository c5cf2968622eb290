# A return ignored a gap in another shard

**Found by.** A model that read the return planner. Reproduced only in a unit test.

**Symptom.** A gap in shard 1 did not count as later than a transfer in shard 0, whose leader's clock was
ahead of the console's. The return would then follow an incomplete trace.

**Cause.** A gap ended at the console's time of receipt, and that was compared with the leader's time of
the transfer.

**Fix.** A new gap ends after the last record that was read from any shard. So a transfer that was indexed
before the gap is compared with its own shard's clock.

**Test.** `GapOrderTest.GapFollowsAnIndexedTransferWhoseClockIsAhead`.

**Cost.** A gap is longer by the skew of the fastest clock, and returns of transfers in that interval must
name the item or the amount.

**Still open.** A transfer that precedes the gap's end but is read after it
(`KnownDefectGapPrecedesAnUnreadTransferWhoseClockIsAhead`), or whose shard's clock has stepped back since.
The skew must exceed the time from the transfer to the gap's receipt. An exact order needs each gap to save
an index of every other shard, read from its leader after the gap: a schema change, and a state for gaps
that await a shard. Refusing after any gap in another shard would disable traced returns for good.
