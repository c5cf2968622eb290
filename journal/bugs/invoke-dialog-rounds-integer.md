# The Invoke dialog rounded an integer

- **Found by:** an independent model tester.
- **Symptom:** A script saved a rounded 64-bit id.
- **Cause:** `JSON.parse` converts each number to a double.
- **Fix:** The dialog sends such a number's source text.
- **Test:** `tests/system/reproductions/fixed/console/invoke_dialog_rounds_integer.js`.
- **Cost and limits:** A browser without `JSON.rawJSON` refuses the number. Pages still display such integers rounded.
