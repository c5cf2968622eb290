# The console kept a rotated token secret

- **Found by** an independent model tester of earlier leads.
- **Symptom.** After the documented rotation, commands got 503 and issued tokens were invalid.
- **Cause.** The secret was read once.
- **Fix.** The console reads the file for each token that it signs.
- **Tests.** `tests/system/reproductions/fixed/console/secret_rotation_breaks_console.js`.
- **Cost.** None measured.
