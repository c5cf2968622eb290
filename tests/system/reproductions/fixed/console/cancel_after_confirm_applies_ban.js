// After Confirm, Cancel closes the console's dialog, and the ban applies later. --control omits Confirm.
import { Cluster, IS_CONTROL, expectEqual, pollCondition } from "../../harness/index.js";
import { openConsolePage } from "../../harness/pages.js";

const cluster = await Cluster.start({ hasConsole: true });
const suspect = await cluster.connectClient("suspect");
let endReason;
suspect.on("end", ({ reason }) => (endReason = reason));
const page = await openConsolePage(cluster, suspect);
await page.getByRole("button", { name: "Ban", exact: true }).click();
await page.fill("dialog [name=duration]", "1d");
await page.fill("dialog [name=reason]", "a mistake");
cluster.sendSignal("node-0", "SIGSTOP");
if (!IS_CONTROL) await page.getByRole("button", { name: "Confirm" }).click();
const isCancelled = await page.getByRole("button", { name: "Cancel" }).evaluateAll(([button]) => {
  button?.click();
  return button?.closest("dialog").open === false;
});
cluster.sendSignal("node-0", "SIGCONT");
expectEqual("whether a cancelled ban applies", isCancelled && (await pollCondition(() => endReason === "banned", IS_CONTROL ? 3000 : 60_000)), false);
