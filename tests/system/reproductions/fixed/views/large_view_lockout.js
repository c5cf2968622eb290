// A frame above 4 MiB disconnects players on a 25 Mbit/s link, and no login completes there. One player
// places signs, or with --buildings the definition has 7 MiB. --control stays below 4 MiB.
// Variants: --buildings
import { Cluster, IS_CONTROL, awaitResultCode, callAction, expectEqual, hasOption, sleep, startThrottlingProxy } from "../../harness/index.js";

const cluster = await Cluster.start({ sideM: 10_000, nodeCount: 3, gatewayCount: 2,
  tables: '[types.sign]\nkind = "prop"\nfields.text = { type = "text", visibility = "public" }', script: `
nimbara.define_action("place_sign", function(player, text)
  nimbara.create_object("sign", { position = player.position, fields = { text = text } })
end)` });
const gateways = await Promise.all(cluster.gateways.map((address) => startThrottlingProxy(address, 25e6 / 8)));
const resident = await cluster.connectClient("resident", { gateways });
if (hasOption("--buildings")) {
  const buildings = Array.from({ length: IS_CONTROL ? 35_000 : 250_000 }, (_, index) => {
    const [x, y] = [200 + (index % 500) * 19, 200 + Math.floor(index / 500) * 19];
    return `[[buildings]]\narea_m = [${x}, ${y}, ${x + 10}, ${y + 10}]\n`;
  });
  await cluster.applyFiles({ "world/map.toml": buildings.join("") });
} else {
  const author = await cluster.connectClient("author");
  await Promise.all(Array.from({ length: 1000 }, () => callAction(author, "place_sign", "x".repeat(IS_CONTROL ? 3800 : 8000))));
  await author.logout();
}
await sleep(5000);
const newcomer = cluster.startClient("newcomer", { gateways });
const actions = [resident.actions.call("ping"), newcomer.ready.then(() => newcomer.actions.call("ping"))];
expectEqual("the pair of the resident's and a newcomer's result", await Promise.all(actions.map((action) => awaitResultCode(action, 31_000))), ["ok", "ok"]);
