# A kept `on_key_claim` completed twice

- **Found by** an independent model tester of the fixes of scripts and rules.
- **Symptom.** A retry that sent its item in a message paid again after the next reload.
- **Cause.** A regression of [keeping the call in its item](kept-claim-call-lost.md). It was removed after the handler,
  when the message already had a copy of the item.
- **Fix.** It is removed before the handler, and restored after a failure.
- **Test.** `tests/system/reproductions/fixed/key_claims/kept_claim_call_repeats_after_send.js`, which failed before.
- **Cost.** A failed retry writes the item's server section three times.
