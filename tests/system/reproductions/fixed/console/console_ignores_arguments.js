// `teleport` with `to` ignores `instance` and `z`, and `mint` without `type` ignores `quantity`. Each has status 200, whereas `to` with `x` has 400.
// --control sends only that last request.
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: "[instances.casino]\nid = 2" });
const [ada] = await cluster.connectClients("ada", "bob");
const requests = [
  ["teleport", { object: "ada", to: "bob", x: 100, y: 100 }, () => ada.location.x === 100],
  ["teleport", { object: "ada", to: "bob", instance: 2 }, () => ada.location.instance === 2],
  ["teleport", { object: "ada", to: "bob", z: 5 }, () => ada.location.z === 5],
  ["mint", { account: "ada", amount: 10, quantity: 5, reason: "Refund" }, () => ada.privateState.balance === 550],
];
const ignoringRequests = [];
for (const [endpoint, values, hasEffect] of requests.slice(0, IS_CONTROL ? 1 : undefined)) {
  const { status } = await cluster.callApi(endpoint, values);
  await sleep(500);
  if (status === 200 && !hasEffect()) ignoringRequests.push(values);
}
expectEqual("the requests with status 200 and an ignored argument", ignoringRequests, []);
