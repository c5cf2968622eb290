# A late member's former partner was updated without its present group

- **Found by:** a sweep of the simulator, seed 5008507 at 1a512c67, on two shards.
- **Symptom:** A frame showed a character 29 ticks after the character that it was coupled to.
- **Cause:** A copy from a late feed still linked to a root that had joined another group. Since the [previous fix](late-member-without-former-partner.md), its update selected that root, but not the root's group, which was outside the near set.
- **Fix:** The selection is transitive: a link into another group selects that whole group.
- **Test:** `DistrictTest.FormerPartnerOfALateMemberIsUpdatedWithItsPresentGroup`.
