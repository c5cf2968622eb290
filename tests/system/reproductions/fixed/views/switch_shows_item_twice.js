// The first frame after a gateway switch has the new inventory, while the client keeps the former gateway's inspection. A taken item is in both.
// --control omits the gateway's crash.
import { Cluster, IS_CONTROL, ProxyGroup, expectEqual, findObject, requireOk, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ gatewayCount: 2,
  tables: '[types.gem]\nkind = "item"\n[placements.stash]\ntype = "container"\nposition_m = [52, 50]\nitems = [{ type = "gem", quantity = 20 }]' });
const proxies = await ProxyGroup.start(cluster.gateways);
const client = await cluster.connectClient("ada", { gateways: proxies.addresses });
const stash = await findObject(client, "container");
client.inspect(stash);
for (let trial = 1; trial <= 8; ++trial) {
  await sleep(2000); // The client connects to its standby.
  const gem = await waitUntil("the inspection has a gem", () => client.inspection?.contents[0]);
  const gatewayName = `gateway-${proxies.addresses.indexOf(client.activeGateway)}`;
  let maxShownCount = 0;
  client.on("frame", () => {
    const shownItems = [...client.privateState.inventory, ...(client.inspection?.contents ?? [])];
    maxShownCount = Math.max(maxShownCount, shownItems.filter(({ id }) => id === gem.id).length);
  });
  if (!IS_CONTROL) proxies.stallDownlink(client.activeGateway);
  const result = client.actions.take(stash, gem);
  if (!IS_CONTROL) {
    await sleep(150);
    await cluster.stopProcesses(gatewayName);
  }
  await requireOk(result);
  expectEqual(`the gem's count in the inventory and the inspection in trial ${trial}`, maxShownCount, 1);
  proxies.resumeTraffic();
  if (!IS_CONTROL) cluster.startProcesses(gatewayName);
}
