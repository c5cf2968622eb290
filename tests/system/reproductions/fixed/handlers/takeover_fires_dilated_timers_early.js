// A dilated partition saves the postponement of only 128 KiB of objects per step. After a takeover the other game timers have lost
// it, and fire after a sixth of their delay in game time. --control omits the node's failure.
// Takes about 60 s.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";
import { setScriptCost } from "../../harness/dilation.js";

const cluster = await Cluster.start({
  tables: '[types.farm]\nkind = "account"\nfields.plan = { type = "text" }',
  script: `
nimbara.define_action("plant", function()
  for _ = 1, 100 do nimbara.set_timer(nimbara.create_object("farm", {fields = {plan = string.rep("-", 4000)}}), "harvest", 20) end
end)
nimbara.on_timer("harvest", function() nimbara.emit_event("harvest", nil, {channel = "*"}) end)`,
});
const client = await cluster.connectClient("ada", { claims: { privileged: true } });
let harvestCount = 0;
client.onEvent("harvest", () => ++harvestCount);
await setScriptCost(client, client.self.id, 1000);
await waitUntil("the clock is dilated", () => client.clockRate < 0.2);
await Promise.all(Array.from({ length: 30 }, () => callAction(client, "plant")));

await sleep(22_000);
if (!IS_CONTROL) {
  await cluster.stopProcesses("node-0");
  cluster.startProcesses("node-0");
}
await callAction(client, "ping");
await sleep(5000);
expectEqual("the number of timers of 20 s that have fired after about 3 s of game time", harvestCount, 0);
await setScriptCost(client, client.self.id, 0);
await waitUntil("every timer has fired", () => harvestCount === 3000, 60_000);
