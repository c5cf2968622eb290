# Zone and logout calls overtook a kept `on_create`

- **Found by** an independent model tester of [the wait of logins](login-precedes-kept-on-create.md).
- **Symptom.** The delayed `on_login` overwrote what `on_zone_enter` had saved, a regression of that wait. Without an
  `on_login` handler, the retry of `on_create` overwrote what `on_logout` had saved, as in 0.3.0.
- **Cause.** Only logins waited, and a login without a handler has no trigger.
- **Fix.** Every login, logout and zone call waits for a kept `on_create`, and retries it.
- **Regression, fixed.** Waiting calls were counted per zone, so they lost their order relative to logins and other zones.
  A call now joins a counter only if that is the last waiting call, or beyond 8 KiB of them; otherwise it is appended. A queue
  without that bound would not fit the object. `fixed/handlers/kept_zone_calls_are_reordered.js` failed before.
- **Test.** `zone_precedes_kept_login.js` and `logout_precedes_kept_on_create.js` in `tests/system/reproductions/fixed`, which failed before.
- **Cost.** A character gets none of these calls while its `on_create` fails, and each zone change repeats that failure.
