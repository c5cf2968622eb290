# `listCharacters` showed fields from before their migration

- **Found by** an independent model tester of the clients.
- **Symptom.** After an `apply`, the list had a dormant character's old values, and lacked a field that had become public.
- **Cause.** The gateway sent the log's copy, which no node had woken.
- **Fix.** The gateway wakes an offline character whose `refreshed_type_revision` is behind, and its owner saves that field
  after the update. The existing `type_revision` is in the server section, which gateways never get, and a comparison of the
  visible fields can't tell a default from a value that is still there.
- **Test.** `fixed/users/character_list_shows_unmigrated_fields.js`.
- **Cost.** One wake and one transaction for each listed character and revision of its type.
