# A numeric account name was refused

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** Every request for the account 76561198000000001 got status 400, although no object had that id. A regression.
- **Cause:** `list_named_objects` counted every number as an id, in case a gap hid the object.
- **Fix:** An id competes with a name only if the history lists its object, or the console's present state has it.
- **Test:** `tests/system/reproductions/fixed/console/numeric_account_is_ambiguous.js`.
- **Cost and limits:** `nimbara history` has no present state, so it misses an object without a key or an entry, whose history is empty.
