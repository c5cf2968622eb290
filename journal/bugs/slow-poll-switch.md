# A slowly polled client took over 5 s to switch

**Found by** an independent model tester of the client libraries. A C client that polled every 480 ms waited 5.8 to
6.3 s for a result when its gateway stalled twice.

**Cause.** The first stall raises the silence timeout to 4 s. That leaves 1 s for the switch, whose six steps each
wait for a poll.

**Fix.** `SocketClient::poll` reports its interval, and the longest timeout is 4 s minus six intervals. Excusing the
standby's late answers instead would have passed the tester's script only: a recent switch raises the timeout too.

**Test.** `SlowPollTest`; seven of its eight stall lengths failed before. **Cost:** on a slow link, a slowly polled
client probes its standby earlier.
