// The console's `teleport` and `spawn`, and a script's `teleport`, accept an undefined instance id. --control uses a defined one.
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: "[instances.jail]\nid = 1" });
const ada = await cluster.connectClient("ada");
const pose = { x: 60, y: 60, instance: IS_CONTROL ? 1 : 11 };
expectEqual("whether each command succeeds", {
  teleport: (await cluster.callApi("teleport", { object: "ada", ...pose })).status === 200,
  spawn: (await cluster.callApi("spawn", { type: "container", ...pose })).status === 200,
  script: (await ada.actions.call("travel", pose)).isOk,
}, { teleport: IS_CONTROL, spawn: IS_CONTROL, script: IS_CONTROL });
