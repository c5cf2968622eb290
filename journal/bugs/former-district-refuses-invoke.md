# A stopped district refused an invoke whose objects had only passed through it

- **Found by:** an independent model tester.
- **Symptom:** With another operation queued behind it, an `invoke` for 8 to 40 players in a running district ended as `UNAVAILABLE` after 1 s. They had passed through the stopped district before.
- **Cause:** A leader reports a target whose tombstone names a stopped shard until a probe has found it. The timeout of 1 s, which allows for that probe, ran from the start of the action, and not from the target's first report.
- **Fix:** A target counts as unreachable once its reports have lasted 1 s. They are timed per target and not per action, so that queued actions don't wait for 1 s each.
- **Test:** `tests/system/reproductions/fixed/console/former_district_refuses_unrelated_invoke.js`.
