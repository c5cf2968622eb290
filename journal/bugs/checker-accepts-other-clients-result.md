# The checker accepted the result of another client's action

- **Found by** an independent model tester, in a review of the checker.
- **Symptom.** If two clients of a character sent different actions with one sequence, both could get the result without a violation.
- **Cause.** The saved arguments had to match only one of the clients.
- **Fix.** They must also match each client that sent that sequence and got its result.
- **Test.** `RulesTest.DetectsResultOfAnotherClientsAction`.
- **Cost.** None.
