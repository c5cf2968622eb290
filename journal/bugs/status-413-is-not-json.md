# Status 413 is not JSON

- **Found by:** an independent model tester.
- **Symptom:** The response has no `error` member.
- **Cause:** The HTTP server refuses the body in plain text, before any handler.
- **Fix:** It responds with JSON.
- **Test:** `tests/system/reproductions/fixed/console/oversized_body_error_is_not_json.js`.
- **Cost and limits:** None.
