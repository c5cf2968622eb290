# A console restart gave operations each other's results

**Found by** an independent model tester of the clients. After a gateway crash and a console restart,
an `invoke` got 200 `OK`, was never applied, and its idempotency key kept answering 200.

**Cause.** The history can finish a staff command before the sender has the result of its action. The
restarted sender built its backlog from the unfinished rows, and the client numbers a backlog
consecutively. Each action after the gap so took the sequence of its predecessor, and a result went
to the first unfinished row, whatever its sequence.

**Fix.** Every action keeps its saved sequence: an empty action fills a gap, and the owner drops it
as a duplicate. A result finishes only the row with its sequence. An outcome from the history
finishes only a staff command.

**Rejected.** Letting the history finish only accepted commands would delay outcomes while no gateway
runs, and leave the gaps in existing databases. Resending the finished rows would also resend those
that a restore has marked `ROLLED_BACK`. A row that 0.3.0 has already finished wrongly can't be told
from a right one.

**Test.** `ActionSenderTest.KeepsTheSequencesAroundAFinishedCommandAfterARestart`. **Cost:** none.
