// An account's repeating timer stays stopped after the world briefly had no scripts. --control keeps an unrelated script.
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, sleep, waitUntil } from "../../harness/index.js";

const script = `
nimbara.define_action("start_rent", function(player)
  nimbara.set_timer(nimbara.create_object("account"), "rent", 1, {interval = 1, arguments = player})
end)
nimbara.on_timer("rent", function(_, player) nimbara.emit_event("rent", nil, {character = player}) end)`;
const cluster = await Cluster.start({ script });
const client = await cluster.connectClient("ada");
let hasFired = false;
client.onEvent("rent", () => (hasFired = true));
await callAction(client, "start_rent");
await waitUntil("the timer fires", () => hasFired);
for (const name of IS_CONTROL ? ["main"] : ["main", "common"]) fs.rmSync(`${cluster.directory}/scripts/${name}.lua`);
await cluster.applyFiles();
await sleep(6000); // The account becomes dormant.
hasFired = false;
await cluster.applyFiles({ "scripts/main.lua": script });
expectEqual("whether the timer fires again", await pollCondition(() => hasFired, 8000), true);
