// The console's Events page reads only the last 2,000 entries of any name, so after 2,000 transfers its Chat filter shows
// "No entries." although a player has chatted seconds ago. --control omits the transfers.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireOk } from "../../harness/index.js";
import { openConsolePage } from "../../harness/pages.js";

const cluster = await Cluster.start({ hasConsole: true, script: `
nimbara.define_action("pay_wages", function(player) for _ = 1, 50 do nimbara.mint_money(player, 1) end end)
nimbara.define_action("emit_marker", function() nimbara.emit_event("marker") end)` });
const ada = await cluster.connectClient("ada");
await requireOk(ada.actions.chat("the latest chat"));
if (!IS_CONTROL) for (let count = 0; count < 41; ++count) await callAction(ada, "pay_wages");
await callAction(ada, "emit_marker");
await cluster.waitForEntry("ada", ({ name }) => name === "marker");
const page = await openConsolePage(cluster, ada);
await page.getByRole("link", { name: "Events", exact: true }).click();
await page.getByRole("link", { name: "Chat", exact: true }).click();
await page.locator('a.button[aria-current="page"]', { hasText: "Chat" }).waitFor();
expectEqual("the content of the Chat filter", await page.locator("main q, main .empty").first().textContent(), "the latest chat");
