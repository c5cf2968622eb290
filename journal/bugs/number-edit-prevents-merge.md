# Stacks did not merge after a field had become a number

- **Found by** an independent model tester of scripts.
- **Symptom.** Two stacks that both read 5.0 were refused as different.
- **Cause.** One had saved the integer 5, and a merge compared bytes.
- **Fix.** If the bytes differ in an edited type, the merge compares the values as that type reads them.
- **Rejected.** Converting the saved values, which can grow a full section.
- **Tests.** `fixed/script_fields/number_field_edit_prevents_merge`.
- **Cost.** A parse of both stacks in that case.
