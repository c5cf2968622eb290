// An on_create that pays starter money runs again for an existing character when it is restored unchanged after an edit
// replaced it. With --corrected it is removed and restored with a comment, with --split it is divided into two handlers,
// and with --extracted its body moves to a function while another handler is added. --control omits those edits.
// Variants: --corrected --split --extracted
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, waitUntil } from "../../harness/index.js";

const makeHandler = (...lines) => `nimbara.on_create("character", function(player)\n${lines.join("\n")}\nend)\n`;
const payment = "nimbara.mint_money(player, 1000)";
const naming = 'player.name = (player.account or ""):gsub("^guest:", "")';
let versions = [makeHandler(payment), makeHandler(naming), makeHandler(payment) + makeHandler(naming)];
if (hasOption("--corrected")) versions = [makeHandler(payment), "", makeHandler(`${payment} -- Starter money.`)];
if (hasOption("--split")) versions = [makeHandler(payment, naming), makeHandler(payment) + makeHandler(naming)];
if (hasOption("--extracted")) {
  versions = [makeHandler(payment), `local function pay_starter_cash(player) ${payment} end\n` +
    makeHandler("pay_starter_cash(player)") + makeHandler('nimbara.mint_item(player, "phone")')];
}
const cluster = await Cluster.start({ tables: '[types.phone]\nkind = "item"', script: versions[0] });
const client = await cluster.connectClient("ada");
await waitUntil("on_create has paid", () => client.privateState.balance === 1500);
for (let index = 1; index < versions.length; ++index) {
  await cluster.applyFiles({ "scripts/main.lua": `${versions[IS_CONTROL ? 0 : index]}nimbara.define_action("version_${index}", function() end)` }, "--skip-existing-objects");
  await waitUntil("the node has loaded the edit", async () => (await client.actions.call(`version_${index}`)).isOk);
}
await callAction(client, "ping");
expectEqual("the balance", client.privateState.balance, 1500);
