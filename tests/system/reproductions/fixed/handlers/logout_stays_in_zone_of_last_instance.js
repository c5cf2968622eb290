// The zone rules represent a logout as the position [0, 0] in instance 4,294,967,295, which world files accept as an id. With a
// zone there, a logout in the city calls that zone's on_zone_enter. --control gives the instance the id 4,294,967,294.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: `[instances.vault]\nid = ${2 ** 32 - (IS_CONTROL ? 2 : 1)}\n[zones.vault]\narea_m = [0, 0, 20, 20]\ninstance = "vault"`,
  script: `
nimbara.on_zone_enter("vault", function(player) nimbara.mint_money(player, 100) end)
nimbara.define_action("get_balance", function(player) return player.balance end)`,
});
await (await cluster.connectClient("ada")).logout();
await sleep(1000);
expectEqual("the balance of a player who never left the city", await callAction(await cluster.connectClient("ada"), "get_balance"), 500);
