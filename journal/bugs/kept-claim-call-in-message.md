# An item in a message missed the retry of its `on_key_claim`

- **Found by** an independent model tester of the fixes of scripts and rules.
- **Symptom.** The item arrived after the correcting reload, and its call did not run.
- **Cause.** Only a reload or an adoption scanned for kept calls.
- **Fix.** A moved or delivered item with a kept call is queued like one with outdated fields.
- **Test.** `tests/system/reproductions/fixed/key_claims/kept_claim_call_skipped_in_message.js`, which failed before.
- **Cost.** A moved item's server section is parsed once more.
