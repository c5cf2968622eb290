// The example's police search finds no name that begins with a capital outside ASCII, because string.lower changes only
// ASCII. --control uses the name Emile.
import { Cluster, IS_CONTROL, callAction, expectEqual, readExampleCity } from "../../harness/index.js";

const cluster = await Cluster.start({ files: { ...readExampleCity(),
  "scripts/enlist.lua": 'nimbara.define_action("enlist", function(player) player.fields.job = "police" end)' } });
const name = IS_CONTROL ? "Emile" : "Émile";
const [owner, officer] = await cluster.connectClients(name, "officer");
await callAction(officer, "enlist");
await callAction(owner, "buy_car", { color: "red" });
expectEqual(`the count of cars for ${name.toLowerCase()}`, (await callAction(officer, "search", { name: name.toLowerCase() })).entries.length, 1);
