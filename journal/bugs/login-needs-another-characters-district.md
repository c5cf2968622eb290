# A login needed the district of another character

- **Found by** independent model testers of the clients and of the record, and a model review of the code.
- **Symptom.** A first login waited for the first character's district. A deleted character in a stopped district was
  listed again, and blocked the default login.
- **Cause.** Only the first character knew the ban, and only each character its deletion.
- **Fix.** [The user's row](../user-rows.md) has both, and comes with shard 0's reply.
- **Test.** `fixed/users/unplayed_character_needs_first_district.js` and
  `fixed/users/deleted_character_in_stopped_district_blocks_login.js`.
