# Gateways accepted the leaked secret after its rotation

- **Found by** an independent model tester who followed the manual.
- **Symptom.** After the documented steps and a `SIGHUP`, every gateway of `up` accepted privileged tokens of the former
  secret, and refused the new one.
- **Cause.** A gateway read `token_secret` only at its start, and the procedure named only gateways with join tokens.
- **Fix.** A thread rereads the file four times per second. Each serving thread that sees a new secret closes all of its
  connections, since any of them may be a forged one, and drops those that are on their way from another thread. The
  play page signs with the present secret. A reload on `SIGHUP` was rejected: an operator who forgets it gets no error.
- **Tests.** `fixed/operations/rotation_keeps_leaked_secret.js`.
- **Cost.** A rotation makes every client reconnect, as the restart did.
