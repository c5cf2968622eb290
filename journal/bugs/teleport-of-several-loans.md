# Teleports of several large loans exceeded the transaction limit

- **Found by** an independent model tester of goods and scripts.
- **Symptom.** A handler that docked ten borrowed ships at their lent locations got `limit_exceeded`.
- **Cause.** The bytes for counting such teleports were bounded per loan.
- **Fix.** The bound covers all loans of the transaction. Above it, they are taken as stopped loans.
- **Tests.** `fixed/handlers/teleport_of_several_loans_exceeds_limit`.
- **Cost.** None.
