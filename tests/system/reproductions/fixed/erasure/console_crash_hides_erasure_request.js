// The console is killed after shard 0 has saved an erasure's mark, and before the reply arrives. After its restart it erases the user,
// but the staff log lacks the request and its member. --control kills the console after its answer.
// Takes about 60 s.
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ hasConsole: true, configureProcesses: async (city) => (proxies = await city.addConsoleProxies()) });
const countOperations = async (command) => (await cluster.requireApi("log")).operations.filter((operation) => operation.command === command).length;
const isRefused = (account) => {
  const client = cluster.startClient(account);
  return client.ready.then(() => client.logout().then(() => false), ({ reason }) => reason === "refused");
};

// The kill has to hit one network delay.
for (let count = 1; count <= (IS_CONTROL ? 1 : 10); ++count) {
  const account = `user${count}`;
  await (await cluster.connectClient(account)).logout();
  proxies.setDelay(300);
  const request = cluster.callApi("erase", { account }).catch(() => {});
  await (IS_CONTROL ? request : Promise.race([request, waitUntil("shard 0 has the mark", () => isRefused(account))]));
  await cluster.stopProcesses("console");
  proxies.setDelay(0);
  cluster.startProcesses("console");
  await cluster.waitForConsole();
  await waitUntil("the erasure is complete", async () => (await countOperations("erased")) >= count);
  expectEqual("the number of erasure requests in the staff log", await countOperations("erase"), count);
}
