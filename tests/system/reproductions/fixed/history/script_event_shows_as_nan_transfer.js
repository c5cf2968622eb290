// The console shows a script's event whose name starts with "transfer." as a transfer of "$NaN", without its name, actor
// or payload. --control names the event "bank.completed".
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";
import { openConsolePage } from "../../harness/pages.js";

const eventName = IS_CONTROL ? "bank.completed" : "transfer.completed";
const cluster = await Cluster.start({ hasConsole: true, script: `nimbara.define_action("wire", function() nimbara.emit_event("${eventName}", {amount = 75}) end)` });
const ada = await cluster.connectClient("ada");
await callAction(ada, "wire");
const page = await openConsolePage(cluster, ada);
expectEqual(`the text of the event ${eventName}`, await page.locator("tr", { hasText: "wire" }).locator("td:nth-child(3)").textContent(), "ada amount 75");
