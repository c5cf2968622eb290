// The console's tab has shown a user's name for a kick. After the erasure, its Events page shows that name until a reload.
import { Cluster, expectEqual, requireCommand } from "../../harness/index.js";
import { openConsolePage } from "../../harness/pages.js";

const cluster = await Cluster.start({ hasConsole: true });
const ada = await cluster.connectClient("ada.quill");
const page = await openConsolePage(cluster, ada);
const kickRow = page.locator("main tr", { hasText: "kick" }).first();
await cluster.requireApi("kick", { account: "ada.quill", reason: "spam" });
await kickRow.getByText("ada.quill").waitFor();

await requireCommand("staff", "erase", "ada.quill", cluster.directory);
await page.getByRole("link", { name: "Events" }).click();
await page.getByText("Latest events").waitFor();
await kickRow.waitFor();

expectEqual("the names on the Events page", (await page.textContent("main")).match(/ada\.quill/g), null);
