# The example city's imported characters shared the phone number 0

**Found by** a model tester in a browser. `/history` showed one imported character the texts of another.

**Cause.** `on_create` claimed the number, and an imported character does not run it. The default 0 then served as a
number in the key of a conversation.

**Fix.** `on_login` also claims a number once for a character that has none, and `/history` refuses until it has arrived.

**Test.** `tests/system/reproductions/fixed/example_city/example_imported_characters_share_number.js`.

**Cost.** An imported character without a number can't receive texts before its first login.
