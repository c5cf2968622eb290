# An outdated inspection stayed complete after a switch

- **Found by** an independent model tester that followed the others' leads.
- **Symptom.** A chest's new count was shown beside its old, complete contents.
- **Cause.** The flag was cleared only if the inventory changed.
- **Fix.** All three libraries clear it in the first frame without the new gateway's answer.
- **Test.** `fixed/clients/switch_keeps_outdated_inspection_complete.js`.
