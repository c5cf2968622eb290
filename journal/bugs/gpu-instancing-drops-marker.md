# GPU instancing dropped a group's marker

- **Found by** an independent model tester of inputs and formats.
- **Symptom.** A hedge under `Plants-nocol` became solid.
- **Cause.** Blender moves the repeated mesh to the group, which then no longer counted as one.
- **Fix.** A node with instances passes on the marker of its own name, but not that of its mesh.
- **Test.** `CollisionNamesTest.GroupWithInstancesPassesOnOnlyItsOwnMarker`.
