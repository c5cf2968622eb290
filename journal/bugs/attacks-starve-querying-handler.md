# Attacks starved a handler that read health and queried

- **Found by** an independent model tester of the client record.
- **Symptom.** The action ended as `unavailable` while its actor was under attack.
- **Cause.** Only built-in messages with goods waited for a reservation.
- **Fix.** Damage and revives wait too, in their order.
- **Tests.** `fixed/handlers/attacks_starve_querying_handler`.
- **Cost.** Such a hit is applied one query later, as it already was with `before_damage`.
