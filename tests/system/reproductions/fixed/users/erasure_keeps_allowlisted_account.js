// The `allowlist` that registers an account names it in its command, and the staff log keeps that name after the user's erasure.
// --control registers the account by a login.
import fs from "node:fs";
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const [ACCOUNT, REASON] = ["discord:80351", "friend of Kim Alder"];
const cluster = await Cluster.start({ hasConsole: true });
if (IS_CONTROL) await cluster.connectClient(ACCOUNT);
await cluster.requireApi("allowlist", { account: ACCOUNT, reason: REASON });
await waitUntil("the console knows the account", async () => (await cluster.callApi(`object?object=${ACCOUNT}`)).status === 200);
await cluster.callApi("erase", { account: ACCOUNT });
await waitUntil("the erasure is complete", async () => (await cluster.requireApi("log")).operations.some(({ command }) => command === "erased"));

const paths = ["console", "history"].flatMap((name) => fs.readdirSync(`${cluster.directory}/${name}`).map((file) => `${name}/${file}`));
const hasPersonalData = (path) => [ACCOUNT, REASON].some((text) => fs.readFileSync(`${cluster.directory}/${path}`).includes(text));
expectEqual("the databases with the account or the reason", paths.filter((path) => path.includes(".sqlite") && hasPersonalData(path)), []);
