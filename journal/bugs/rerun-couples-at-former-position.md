# A rerun coupled a player at a former position

- **Found by** an independent model tester of the client record.
- **Symptom.** A player who was teleported to a moving bus and coupled to it rode 5 m behind it.
- **Cause.** The teleport used the bus's replayed pose, and the coupling the present one.
- **Fix.** An object as the destination of `teleport` or `create_object` gives its present pose, which the script does
  not see.
- **Tests.** `fixed/handlers/rerun_couples_at_former_position`.
- **Cost.** None.
