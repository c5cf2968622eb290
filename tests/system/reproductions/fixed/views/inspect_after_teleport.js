// `inspect` right after a teleport is refused if the gateway is far from the log. --control waits until the container is in view.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ configureProcesses: async (cluster) => (await cluster.addProxies("gateway-0", 0)).setDelay(60),
  tables: [1, 2, 3, 4, 5].map((index) => `[placements.stash${index}]\ntype = "container"\nunique_key = "stash:${index}"\nposition_m = [${380 * index}, ${380 * index}]`).join("\n"), script: `
nimbara.define_action("visit_stash", function(player, key)
  local stash = nimbara.find_by_key(key)
  nimbara.teleport(player, { x = stash.position.x + 2, y = stash.position.y })
  return stash
end)` });
const client = await cluster.connectClient("ada");
for (let index = 1; index <= 5; ++index) {
  const stashId = await callAction(client, "visit_stash", `stash:${index}`);
  if (IS_CONTROL) await waitUntil("the stash is in view", () => client.objects.has(stashId));
  client.inspect(stashId);
  await sleep(1000);
  expectEqual("isAccessible of a container 2 m away", (await waitUntil("the inspection arrives", () => client.inspection)).isAccessible, true);
}
