# A restore accepted a truncated erasure list

- **Found by** an independent model tester of backups.
- **Symptom.** With three bytes missing, `verify-backup` and `restore` succeeded, and the user was back.
- **Cause.** The parser took a checksum of any length, and `verify-backup` did not read the list.
- **Fix.** The hexadecimal fields have fixed widths, and `verify-backup` reads the list. The loss of whole lines stays
  undetected: operators may delete lines.
- **Test.** `fixed/erasure/truncated_erasure_list_is_accepted.js` and `ErasureListTest.RefusesATruncatedChecksumOrCity`.
