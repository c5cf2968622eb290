# A payment was refused as `incapacitated`, which was right

- **Found by** a model's record of the clients on four shards, once in four runs, 2.4 s after a fault.
- **Suspicion.** That a takeover had restored an older health, or had lost an `on_incapacitation`.
- **Method.** The same workload on release 0.6.0, with only its knock-outs and payments, and two killed nodes. One of 419 payments was refused.
- **Cause.** The workload sets a traveller's health to 0, and its `on_incapacitation` restores it. That handler is a transaction of its own, so an action
  can run in between. Another player's knock-out was sent 5 ms after the refused payment, and had its result 58 ms before it. The history has that
  `damage`, and the payer's next payment succeeded. The workload's script actions allow a restrained actor, so only a built-in action can show this.
- **No change.** The record's checker must allow this refusal for a payer with a concurrent knock-out.
