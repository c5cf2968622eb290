# Waiting messages blocked their target's other messages

- **Found by** an independent model tester of the fixes to waiting handlers.
- **Symptom.** While a district was down, 300 messages whose handlers searched blocked a payment.
- **Cause.** The leader sent only the first 256 messages of a target.
- **Fix.** A node whose delivered messages all wait asks for 256 more. It parks the waiting ones, so that a pass does
  not scan them.
- **Rejected.** A window per handler name, which would still block the calls of that name that need no search.
- **Tests.** `fixed/handlers/waiting_messages_block_other_messages`.
- **Cost.** A node can hold the whole backlog of its targets, which the limits on pending messages bound.
