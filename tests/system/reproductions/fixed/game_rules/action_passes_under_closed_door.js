// On a level, the line of sight is tested against doors and buildings from feet to feet, so it passes under a closed door
// whose base is above that line. A player on a pavement 0.15 m below a shop's floor takes goods through its locked door.
// --control raises the pavement to the floor. With --report the ground is flat, and a pose report sinks the feet by 5 cm.
// Variants: --report
import { IS_CONTROL, awaitResultCode, callAction, expectEqual, hasOption, sleep, waitUntil } from "../../harness/index.js";
import { makeBox, startLevelCity } from "../../harness/levels.js";

const isReport = hasOption("--report");
const pavementZ = IS_CONTROL || isReport ? 0.15 : 0;
// The room is x = 50 to 60, y = 45 to 55, and its only opening is the doorway at y = 49.5 to 50.5.
const triangles = [makeBox(0, 0, -1, 50, 200, pavementZ), makeBox(50, 0, -1, 200, 200, 0.15),
  makeBox(50, 45, 0, 50.3, 49.5, 3), makeBox(50, 50.5, 0, 50.3, 55, 3), makeBox(60, 45, 0, 60.3, 55, 3),
  makeBox(50, 44.7, 0, 60.3, 45, 3), makeBox(50, 55, 0, 60.3, 55.3, 3), makeBox(50, 44.7, 3, 60.3, 55.3, 3.3)].flat();
const cluster = await startLevelCity({ triangles, spawn: [45, 50, pavementZ], tables: `[types.gold]\nkind = "item"
[placements.door]\ntype = "door"\nposition_m = [50.15, 50, 0.15]\nlock_name = "shop"\nis_locked = true
[placements.stash]\ntype = "container"\nunique_key = "stash"\nposition_m = [54, 50, 0.15]\nitems = [{ type = "gold", unique_key = "gold" }]` });
const client = await cluster.connectClient("ada");
const [stash, gold] = [await callAction(client, "find", "stash"), await callAction(client, "find", "gold")];
if (isReport && !IS_CONTROL) {
  await waitUntil("the report is adopted", () => client.reportPose({ x: 45, y: 50, z: 0.1 }) && client.location.z < 0.11);
}
let visibleItemCount = 0;
client.on("inspection", ({ contents }) => (visibleItemCount = Math.max(visibleItemCount, contents.length)));
client.inspect(stash);
await sleep(700);
const code = await awaitResultCode(client.actions.take(stash, gold));
expectEqual("the outcome behind the locked door", { code, visibleItemCount }, { code: "obstructed", visibleItemCount: 0 });
