// On a level, a flying vehicle without an able driver falls, but one that was hovering when its driver was incapacitated stays in
// the air: its cached resting state is not discarded. It falls when a takeover happens to rebuild the cache.
// --control restarts the node after the incapacitation.
import { IS_CONTROL, callAction, expectEqual, requireOk, sleep, waitUntil } from "../../harness/index.js";
import { makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ triangles: makePlane(0, 0, 200, 200, 0),
  tables: '[types.helicopter]\nkind = "vehicle"\ncan_fly = true\n[placements.helicopter]\ntype = "helicopter"\nunique_key = "helicopter"\nposition_m = [12, 10]',
  script: 'nimbara.define_action("faint", function(player) nimbara.change_health(player, -100) end)' });
const client = await cluster.connectClient("ada");
await requireOk(client.actions.mount(await callAction(client, "find", "helicopter")));
client.move({ x: 0, y: 0, z: 10 });
await waitUntil("the helicopter has climbed", () => client.location.z > 12);
client.move({ x: 0, y: 0, z: 0 });
await sleep(1000);
await callAction(client, "faint");
if (IS_CONTROL) {
  await cluster.stopProcesses("node-0");
  cluster.startProcesses("node-0");
}
await sleep(6000);
expectEqual("the helicopter's height 6 s after its pilot's incapacitation", client.location.z, 0);
