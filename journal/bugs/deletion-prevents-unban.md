# A handler could not unban after deleting its own object

- **Found by** an independent model tester of goods and scripts.
- **Symptom.** The timer failed at every retry, and the user stayed banned.
- **Cause.** The command is a message from the handler's object, which no longer existed.
- **Fix.** It is then sent from a record that the transaction creates and deletes.
- **Tests.** `fixed/users/deletion_prevents_unban_in_handler`.
- **Cost.** One more id.
