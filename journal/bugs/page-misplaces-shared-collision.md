# The play page misplaced a shared collision mesh

- **Found by** an independent model tester of inputs and formats.
- **Symptom.** The page walked through a wall that the server had.
- **Cause.** three.js counts a mesh's nodes before the hook in which the page selected the collision meshes, and so
  reused one object.
- **Fix.** The page selects them as it creates its plugin.
- **Test.** `fixed/play_page/play_page_misplaces_shared_collision_mesh.js`.
