# The instance of a collection lost its collision

- **Found by** an independent model tester of inputs and formats.
- **Symptom.** In an instance `House` with the meshes `House`, `UCX_House` and `Fence`, the fence was not solid.
- **Cause.** The collision mesh replaced the parent with its name, whose children inherited that.
- **Fix.** A sibling precedes a parent without a mesh.
- **Test.** `CollisionNamesTest.SiblingIsReplacedInsteadOfTheGroupWithItsName`.
