# A forced recovery kept the idempotency key of a lost order

- **Found by** an independent model tester of the clients and connectors.
- **Symptom.** A shop repeated an order that the recovery had lost, and got status 200 without the payment.
- **Cause.** Only a restore compared the finished operations with the service character's sequence.
- **Fix.** Each login of the service character rolls back the operations that the world lacks. A repeated request for a
  successful operation waits for a login unless the history has that action.
- **Test.** `fixed/console/recovery_keeps_key_of_lost_order.js`.
- **Cost.** Such a repetition gets status 503 while the history lags and no gateway answers.
