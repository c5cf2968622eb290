// For a .gltf whose image is missing, `nimbara level` exits with 0, and says that "the level omits its texture".
// `validate`, `apply` and `up` refuse the same file, so the check that the guides recommend gives the wrong verdict.
// --control omits the missing image.
import { Cluster, IS_CONTROL, expectEqual, runCommand } from "../../harness/index.js";
import { makeBoxLevel } from "../../harness/box_level.js";

const gltf = JSON.parse(makeBoxLevel([]));
if (!IS_CONTROL) {
  Object.assign(gltf, { images: [{ uri: "grass.png" }], textures: [{ source: 0 }], materials: [{ pbrMetallicRoughness: { baseColorTexture: { index: 0 } } }] });
  gltf.meshes[0].primitives[0].material = 0;
}
const files = new Cluster();
files.writeFiles({
  "world.toml": 'bounds_m = [-50, -50, 50, 50]\nlevel = "city.gltf"\n[[spawn_points]]\nposition_m = [0, 0]\n',
  "city.gltf": JSON.stringify(gltf),
});
const level = await runCommand("level", `${files.directory}/city.gltf`);
const validation = await runCommand("validate", files.directory);
console.log(level.stderr, validation.stderr);
expectEqual("the exit code of `level`, compared with that of `validate`", level.exitCode, validation.exitCode);
