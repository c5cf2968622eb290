// The active gateway goes silent, as when its machine vanishes, just before a player downloads the level. The session switches to
// the standby, but downloadLevel waits for the former gateway instead of retrying. --control kills the gateway, which resets the link.
import { COMMON_SCRIPT, Cluster, IS_CONTROL, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const positions = Buffer.from(Float32Array.of(-50, 0, -50, -50, 0, 50, 50, 0, 50).buffer);
const cluster = await Cluster.start({ gatewayCount: 2, files: {
  "world.toml": 'bounds_m = [-50, -50, 50, 50]\nlevel = "city.gltf"\n[[spawn_points]]\nposition_m = [-20, -20]\n',
  "scripts/common.lua": COMMON_SCRIPT,
  "city.gltf": JSON.stringify({
    asset: { version: "2.0" }, scene: 0, scenes: [{ nodes: [0] }], nodes: [{ name: "Ground", mesh: 0 }],
    meshes: [{ primitives: [{ attributes: { POSITION: 0 } }] }],
    accessors: [{ bufferView: 0, type: "VEC3", componentType: 5126, count: 3 }],
    bufferViews: [{ buffer: 0, byteLength: positions.length }],
    buffers: [{ byteLength: positions.length, uri: `data:application/octet-stream;base64,${positions.toString("base64")}` }],
  }),
} });
const client = await cluster.connectClient("ada");
await waitUntil("the client has a standby", () => client.standbyGateway);
const level = client.world.levels.get(0);
const failedGateway = client.activeGateway;
cluster.sendSignal(cluster.getGatewayName(failedGateway), IS_CONTROL ? "SIGKILL" : "SIGSTOP");
const outcome = client.downloadLevel(level).then(() => "complete", (error) => `rejected: ${error.message}`);

await callAction(client, "ping");
await waitUntil("the client has switched", () => client.activeGateway !== failedGateway);
await client.downloadLevel(level); // The other gateway serves the level.
expectEqual("the state of the first download 60 s after the switch", await Promise.race([outcome, sleep(60_000, "pending")]), "complete");
