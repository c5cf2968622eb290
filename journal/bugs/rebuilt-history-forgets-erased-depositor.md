# A rebuilt history forgot an erased player's deposits

- **Found by** an independent model tester of earlier leads.
- **Symptom.** After a rebuild, a return took an erased player's gold from a stash without the warning that it had before.
- **Cause.** The totals of a stash counted only objects with an account's key, and an erased character has none.
- **Fix.** They count erased characters too.
- **Test.** `fixed/returns/rebuilt_history_forgets_erased_stash_owner.js`.
