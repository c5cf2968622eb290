# An import repeated an item row with a key and no id

- **Found by** an independent model tester of the import.
- **Symptom.** A redeemed voucher came back when a later file named another holder.
- **Cause.** Only the rows of roots defaulted their id to `unique_key`.
- **Fix.** Item rows do too, as the manual says.
- **Test.** `fixed/backup/import_repeats_keyed_item.js`.
