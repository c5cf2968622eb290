# A handler read a deleted object as `parent`

- **Found by** an independent model tester of the fixes to the game.
- **Symptom.** A handler deleted the parent of 70 large children, and one of them still had it as `parent`.
- **Cause.** Past 512 KiB, `remove_couplings` removes only the links. The property didn't check the link.
- **Fix.** It is nil if `has_stale_parent` holds.
- **Test.** `fixed/script_fields/deleted_parent_stays_in_handler.js`, which failed before.
- **Cost.** One more parse of the public section per read of `parent`.
