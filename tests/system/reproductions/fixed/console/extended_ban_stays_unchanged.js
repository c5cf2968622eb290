// Staff ban a user for 7 days, and extend that by 3. The page says "done", and the ban still ends after 7 days.
import { Cluster, expectEqual } from "../../harness/index.js";
import { openConsolePage } from "../../harness/pages.js";

const cluster = await Cluster.start({ hasConsole: true });
const page = await openConsolePage(cluster, await cluster.connectClient("ada"));
const readDayCount = async () => Math.round((Date.parse((await cluster.requireApi("object?object=ada")).ban.until) - Date.now()) / 86_400_000);
await cluster.requireApi("ban", { account: "ada", duration: "7d", reason: "theft" });

await page.getByRole("button", { name: "Extend ban" }).click();
await page.fill("dialog [name=duration]", "3d");
await page.fill("dialog [name=reason]", "again");
await page.getByRole("button", { name: "Confirm" }).click();
await page.getByText("Extend ban ada: done").waitFor();

expectEqual("the days of the extended ban", await readDayCount(), 10);
const { detail } = await cluster.requireApi("ban", { account: "ada", duration: "1d", reason: "spam" });
expectEqual("whether a shorter ban names the longer one", /^the longer ban until .* stays$/.test(detail), true);
expectEqual("the days after the shorter ban", await readDayCount(), 10);
