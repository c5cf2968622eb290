# The play page could not play the example's imported users

**Found by** a model tester in a browser. `?name=zoe` gave a new character instead of the imported one.

**Cause.** The file named the account `zoe`, and the page logs in as `guest:zoe`.

**Fix.** The accounts are `guest:zoe` and `guest:quill`. `guest:ada` was rejected: the README's first step registers
it, after which the import would need `--extend-accounts`.

**Test.** `tests/system/reproductions/fixed/example_city/example_imported_user_is_unplayable.js`. `user_data_test.js` uses the new name.

**Cost.** None.
