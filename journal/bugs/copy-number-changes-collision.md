# Blender's copy numbers changed the collision

- **Found by** an independent model tester of inputs and formats.
- **Symptom.** The copy of an arch was closed, and a second collision mesh of `Wall` made the distant `Wall.001`
  passable.
- **Cause.** A collision mesh replaced the node with its own number, but Blender numbers each name separately.
- **Fix.** A parent matches without its number. Among siblings, the bounding boxes decide, and the number only if none
  has the collision mesh's center.
- **Tests.** `CollisionNamesTest.PositionSelectsACopyWhateverTheNumbersAre` and
  `CollisionNamesTest.ChildReplacesItsParentWhateverTheNumbersAre`.
- **Bugs of the fix.** An independent model tester found that `House.001-colonly` no longer matched `House.001`, and that
  a part outside its sibling's box replaced their whole group. `CollisionNamesTest.NumberBeforeTheMarkerNamesItsCopy`
  and `CollisionNamesTest.PartBesideItsSiblingDoesNotReplaceTheirGroup` show both.

**Incomplete at first,** as an independent model tester of the clients showed. The duplicate of `House.001-colonly` is
`House.001-colonly.001`, which replaced `House.001` again. A marker with its own copy number now selects by position
(`fixed/game_rules/numbered_collision_copy_misses_its_mesh`).
A model tester of that fix showed that a part outside every box then fell back to an unrelated house. It now keeps the house that it names
(`second_collision_part_removes_other_house`).
