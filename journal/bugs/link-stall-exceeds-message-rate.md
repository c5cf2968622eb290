# A stalled link exceeded the message rate

- **Found by** an independent model tester of the clients.
- **Symptom.** A game that moved 360 times per second lost its session with a protocol error after a stall of 13 s.
- **Cause.** The limiter counts a message when it is read, and its burst held only 2 s of the rate.
- **Fix.** The burst still starts at 4,000, but accumulates the unused rate of the whole idle timeout. Coalescing moves
  in the libraries would not have helped other clients.
- **Tests.** `SessionSurvivalTest.MessagesThatWaitedInAStalledLinkKeepTheRate`.
- **Cost.** A connection that was quiet for 30 s may send 64,000 messages at once. The mean rate is unchanged.
