# An erasure left a personal field in a trade offer

- **Found by** an independent model tester of earlier testers' leads.
- **Symptom.** The recipient's next login received the erased user's value.
- **Cause.** A received offer has a copy of the item's public fields, which no erasure examined.
- **Fix.** `remove_personal_data` applies its rule to that copy, with the offerer as the holder. The copy of a
  `personal_to` field stays if its subject field is not public.
- **Test.** `fixed/erasure/erasure_keeps_personal_field_in_offer.js`.
