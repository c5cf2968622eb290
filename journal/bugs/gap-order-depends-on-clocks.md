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

**Second fix.** A transfer could precede the gap's end but be read after it. That seemed to need an index of every
other shard in each gap, but only the causal order matters: goods reach the gap's shard by an import. While a
shard's state has imports that their source has yet to send, each record of that source extends the shard's last
gap past every cursor's time. The tests are `GapOrderTest.GapWithALater...`.

A gap also ends after the latest indexed entry, in case that entry's clock has stepped back since
(`GapFollowsATransferWhoseClockHasSteppedBack`).
