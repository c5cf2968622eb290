# An erasure kept the name in a reason, and the phone number

- **Found by** a model that played staff in release 0.6.0.
- **Symptom.** The reason of another player's freeze kept the erased account's name. The example's phone number stayed as the key of its line,
  so the erasure's own entries printed it.
- **Cause.** The redaction looked only at arguments that name an account. No key but an account's could be declared personal.
- **Fix of the text.** The name is gone when a restarted console, a restore or a rebuilt history repeats the work, and the list has only its checksum
  and hash. So `ErasedNames` tests every sequence of words in a reason or an announcement against those. The hash rules out a checksum's collision.
- **Fix of the key.** `key_personal_to` makes an erasure release the key, with the operation that frees an account. The history drops it too.
- **Rejected.** Blanking every reason of the staff log, which other users' entries need. Keeping the name until the purge, which a rebuild could not
  repeat. Deleting the whole line, which may have pending messages.
- **Tests.** `fixed/erasure/erasure_keeps_name_in_reason.js` and `erasure_keeps_personal_key.js`.
- **Left.** A line whose `owner` an earlier erasure has reset names nobody, so it keeps its key. The reason of another user's ban stays in the city.
