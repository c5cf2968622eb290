# The former world's erasure list erased a user of a new world

- **Found by** an independent model tester of backups.
- **Symptom.** After starting over, a user with an erased name was logged out and erased for good.
- **Cause.** A line had only an id and a checksum, and a new world repeats both.
- **Fix.** A line names [its city](../erasure-city.md), and never matches a later registration.
- **Test.** `fixed/erasure/new_world_erases_new_user.js`, `fixed/erasure/shared_list_erases_user_of_other_city.js` and
  `ErasureListTest.SelectsTheErasuresOfOneCity`.
- **Cost.** 0.5.0 refuses a list with the new field.
