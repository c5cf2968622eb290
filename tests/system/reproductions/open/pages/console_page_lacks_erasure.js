// The console's pages should have the API's functions, but an administrator's page of a player can't erase its user.
// --control looks for the ban.
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";
import { openHealthPage } from "../../harness/pages.js";

const cluster = await Cluster.start({ hasConsole: true });
const client = await cluster.connectClient("ada");
const page = await openHealthPage(cluster);
await page.goto(`http://${cluster.consoleAddress}/#/object?id=${client.self.id}`);
await page.getByRole("button", { name: "Kick" }).waitFor();
expectEqual("whether the page has the command", (await page.getByRole("button", { name: IS_CONTROL ? /^Ban/ : /^Erase/ }).count()) > 0, true);
