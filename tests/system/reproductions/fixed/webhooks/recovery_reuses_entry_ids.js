// A forced recovery loses records whose entries a webhook has received, and history/ is moved away as the manual says. Later
// records get the same log indexes, so other entries get the same ids, and a receiver that skips handled ids drops saved orders.
// --control loses no record.
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { json } from "node:stream/consumers";
import { Cluster, IS_CONTROL, callAction, expectEqual, waitUntil } from "../../harness/index.js";
import { forceRecovery } from "../../harness/recovery.js";

// The receiver of docs/operations/webhooks.md: "store the ids that you have handled".
const handledOrders = new Map(); // By entry id.
const receivedOrders = new Set();
const server = http.createServer(async (request, response) => {
  for (const { id, payload } of (await json(request)).events) {
    receivedOrders.add(payload);
    if (!handledOrders.has(id)) handledOrders.set(id, payload);
  }
  response.end();
});
await once(server.listen(0, "127.0.0.1"), "listening");

const cluster = await Cluster.start({
  hasConsole: true,
  script: 'nimbara.define_action("order", function(_, name) nimbara.emit_event("order", name) end)',
  configureProcesses(cluster) {
    cluster.writeFiles({ secret: "a secret of the test" });
    fs.appendFileSync(`${cluster.directory}/cluster.toml`,
      `[[webhooks]]\nname = "shop"\nevents = ["order"]\nsecret_file = "secret"\nurl = "http://127.0.0.1:${server.address().port}/"\n`);
    cluster.environments.set("console", { no_proxy: "*" });
  },
});

// Sends one order at a time until the log has reached `endIndex`, and returns their names.
async function sendOrders(account, getEndIndex) {
  const client = await cluster.connectClient(account, { claims: { privileged: true } });
  const endIndex = await getEndIndex();
  const names = [];
  do {
    for (let count = 0; count < 20; ++count) await callAction(client, "order", names[names.push(`${account}-${names.length}`) - 1]);
  } while ((await getCommitIndex()) < endIndex);
  await client.logout();
  return names;
}
const getCommitIndex = async () => Math.max(...(await cluster.fetchStatus()).replicas.map((replica) => Number(replica.match_index ?? 0)));

let lostEndIndex;
await forceRecovery(cluster, 0, IS_CONTROL, async () => {
  const names = await sendOrders("ada", async () => (await getCommitIndex()) + 300);
  await waitUntil("the webhook has Ada's orders", () => receivedOrders.has(names.at(-1)));
  lostEndIndex = await getCommitIndex();
  await cluster.stopProcesses(["console", "node-0"], "SIGKILL");
});
for (const name of ["node-0", "gateway-0"]) if (!cluster.isRunning(name)) cluster.startProcesses(name);
fs.renameSync(`${cluster.directory}/history`, `${cluster.directory}/former_history`);
cluster.startProcesses("console");
await cluster.waitForConsole();
const names = await sendOrders("bob", () => lostEndIndex);
await waitUntil("the webhook has Bob's orders", () => receivedOrders.has(names.at(-1)));

const handledNames = new Set(handledOrders.values());
expectEqual(`the number of Bob's ${names.length} saved orders that have the id of another entry`, names.filter((name) => !handledNames.has(name)).length, 0);
