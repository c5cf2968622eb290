# Alternating grapples tripled the speed

- **Found by** an independent model tester of the game's rules.
- **Symptom.** Two players took turns to report 2.3 m ahead and to pull the other, at 23 m/s.
- **Cause.** A pull reset the target's spent allowance. Keeping it would not have sufficed: two allowances refill at
  once, and the pull lets both move the pair.
- **Fix.** The member that starts to steer, after an uncoupling or in a new cycle, gets no more allowance than the
  former one has left. The return of a loan keeps the borrower's body state instead of resetting it.
- **Tests.** `LevelMovementTest.PlayersWhoPullEachOtherGainNoSpeed` and `ClosedRoomTest`.
