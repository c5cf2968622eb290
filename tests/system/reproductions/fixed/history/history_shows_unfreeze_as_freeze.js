// The events of a staff command omit `enabled`, so a player's page shows an unfreeze as "freeze ada done", exactly like
// a freeze. With --allowlist, a removal reads "allowlist ada done". --control compares a ban with an unban.
// Variants: --allowlist
import { Cluster, IS_CONTROL, expectEqual, hasOption } from "../../harness/index.js";
import { openConsolePage } from "../../harness/pages.js";

const cluster = await Cluster.start({ hasConsole: true });
const ada = await cluster.connectClient("ada");
for (const enabled of [true, false]) {
  if (IS_CONTROL) await cluster.requireApi(enabled ? "ban" : "unban", { account: "ada", reason: "ticket 41" });
  else await cluster.requireApi(hasOption("--allowlist") ? "allowlist" : "freeze", { account: "ada", enabled, reason: "ticket 41" });
}
const page = await openConsolePage(cluster, ada);
const cells = page.locator("tr", { hasText: "staff outcome" }).locator("td:nth-child(3)");
await cells.nth(1).waitFor();
const texts = await cells.allTextContents();
expectEqual(`the number of distinct texts in ${JSON.stringify(texts)}`, new Set(texts).size, 2);
