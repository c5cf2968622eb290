# `validate` accepted fields above 8 KiB

- **Found by** an independent model tester.
- **Symptom.** A handler that read such a placement's field failed.
- **Cause.** The files were checked only against the limit of the whole state section.
- **Fix.** They are checked against the fields' limit too, and so is each default.
- **Test.** `tests/system/reproductions/fixed/world_edits/validate_accepts_oversized_field.js`.
- **Cost.** Files with such values must be corrected before their next apply.
