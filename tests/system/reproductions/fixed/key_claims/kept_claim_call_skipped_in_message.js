// An item that is in a message during the correcting reload does not retry its kept on_key_claim on arrival.
// --control delivers it before the reload.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const makeScript = (handlerBody) => `
nimbara.define_action("create_phone", function(player)
  local phone = nimbara.mint_item(player, "phone")
  nimbara.claim_key(phone, "555-0100")
  return phone
end)
nimbara.on_key_claim(function(phone, key) ${handlerBody} end)`;
const cluster = await Cluster.start({ shardCount: 2, tables: '[types.phone]\nkind = "item"', script: makeScript('error("a bug in on_key_claim")') });
const [giver, recipient] = await cluster.connectClients("ada", "bob");
await teleportPlayer(recipient, 1900, 500);
await sleep(2000);
const phone = await callAction(giver, "create_phone");
await waitUntil("on_key_claim has failed", () => cluster.readLog("node-0").includes("a bug in on_key_claim"));
if (!IS_CONTROL) await cluster.stopProcesses("node-1");
await requireOk(giver.actions.remoteGive(recipient.self.id, phone));
await cluster.saveFiles({ "scripts/main.lua": makeScript("phone.name = key") });
await cluster.waitForReload();
if (!IS_CONTROL) cluster.startProcesses("node-1");
await waitUntil("the item arrives", () => recipient.privateState.inventory.length === 1);
await pollCondition(() => recipient.privateState.inventory[0].name === "555-0100", 15_000);
expectEqual("the name that on_key_claim sets", recipient.privateState.inventory[0].name, "555-0100");
