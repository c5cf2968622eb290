# The example city kept an erased user's phone number

**Found by** a model tester in a browser.

**Cause.** The character's `phone_number`, the line's `owner`, and a stored text's `from` and `conversation` were not
declared personal. Each ties the number to the character.

**Fix.** They are personal. The line keeps its key, so nobody gets that number again, and it refuses further texts.

**Test.** `tests/system/reproductions/fixed/example_city/example_keeps_erased_phone_number.js`.

**Still open.** An unread text stays in its recipient's inbox. A field has one subject, and the inbox has a sender per
element. Records instead of elements would stay in the district that created them, and so undo the fix of
`example_inbox_needs_first_shard.js`.

**Cost.** An erased user's texts leave the recipient's `/history`.
