// The answer to the console page's "Erase user" is lost, and the dialog says "It is safe to confirm again". The account has logged in as a
// new user meanwhile, and the second confirmation erases that one too. In --control the account logs in after the second confirmation.
import { Cluster, IS_CONTROL, expectEqual, sleep, waitUntil } from "../../harness/index.js";
import { openHealthPage } from "../../harness/pages.js";

const cluster = await Cluster.start({ hasConsole: true });
const ada = await cluster.connectClient("ada");
const page = await openHealthPage(cluster);
const clickButton = (name) => page.getByRole("button", { name, exact: true }).click();
const countErasures = async () => (await cluster.requireApi("log?command=erased")).operations.length;
await page.goto(`http://${cluster.consoleAddress}/#/object?id=${ada.self.id}`);
await page.route("**/api/erase", (route) => route.fetch().then(() => route.abort("connectionreset")), { times: 1 });
await clickButton("Erase user");
await clickButton("Confirm");
await page.getByText("It is safe to confirm again").waitFor();
await waitUntil("the erasure is complete", countErasures);
if (!IS_CONTROL) await cluster.connectClient("ada");
await Promise.all([page.waitForResponse("**/api/erase"), clickButton("Confirm")]);
if (IS_CONTROL) await cluster.connectClient("ada");
await sleep(2000);
expectEqual("the number of erasures, and the status of the new user's characters",
  [await countErasures(), (await cluster.callApi("characters?account=ada")).status], [1, 200]);
