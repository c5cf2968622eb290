// `apply` accepts a spawn point below the level's floor, as after an edit that makes a basement 0.2 m shallower. New characters
// appear there and can play, but every `respawn` gets OUT_OF_RANGE, so they stay incapacitated. --control omits the edit.
// Takes about 35 s.
import { IS_CONTROL, awaitResultCode, callAction, expectEqual, sleep } from "../../harness/index.js";
import { makeGlb, makePlane, startLevelCity } from "../../harness/levels.js";

const cluster = await startLevelCity({ triangles: makePlane(0, 0, 200, 200, -3), spawn: [10, 10, -3],
  script: 'nimbara.define_action("faint", function(player) nimbara.change_health(player, -100) end)' });
if (!IS_CONTROL) await cluster.applyFiles({ "map/city.glb": makeGlb(makePlane(0, 0, 200, 200, -2.8)) });
const client = await cluster.connectClient("ada");
await callAction(client, "faint");
await sleep(31_000);
expectEqual("the result of `respawn` after 31 s", await awaitResultCode(client.actions.respawn()), "ok");
