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
