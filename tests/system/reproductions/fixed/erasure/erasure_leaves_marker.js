// Two users plant a marker in every personal place, in a seeded order, and the console restarts while their handlers wait. After the
// erasure of one, a rebuilt history and the restore of an earlier backup, no file may have that user's markers, and each must still
// have the other's. The events of timers and of on_create stayed, as did an offer's copy of a field whose subject is not public.
// The environment variable SEED selects the order. --control erases nobody.
import fs from "node:fs";
import { Random } from "../../../../audit/support.js";
import { restoreCluster } from "../../harness/backup.js";
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, requireOk, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: `
[types.character.fields]
diary = { type = "text", is_personal = true }
notes = { type = "table", entries_personal_to = "author" }
[types.card]
kind = "item"
fields.owner = { type = "object" }
fields.real_name = { type = "text", visibility = "public", personal_to = "owner" }
[types.letter]
kind = "record"
fields.author = { type = "object" }
fields.text = { type = "text", personal_to = "author" }
[types.board]
kind = "prop"
[placements.board]
type = "board"
position_m = [100, 100]
unique_key = "board"
[world_fields.is_open]
type = "boolean"`, script: `
local function publish(text) nimbara.emit_event("published", {text = text}) end
local function await_opening(root, text) nimbara.set_timer(root, "publish", 0.5, {key = text:sub(1, 3), arguments = text}) end
nimbara.on_timer("publish", function(root, text)
  if nimbara.get_world_field("is_open") then publish(text) else await_opening(root, text) end
end)
nimbara.on_create("letter", function(letter)
  assert(nimbara.get_world_field("is_open"), "it runs again later")
  publish((letter.fields.text:gsub("record", "creation")))
end)
nimbara.on_message("note", function(recipient, message) table.insert(recipient.fields.notes, message.arguments) end)
nimbara.define_action("open", function() nimbara.set_world_field("is_open", true) end)
nimbara.define_action("field", function(player, text) player.fields.diary = text end)
nimbara.define_action("name", function(player, text) player.name = text end)
nimbara.define_action("record", function(player, text) nimbara.create_object("letter", {fields = {author = player, text = text}}) end)
nimbara.define_action("timer", function(_, text) await_opening(nimbara.find_by_key("board"), text) end)
nimbara.define_action("entry", function(player, text)
  nimbara.send_message(player, nimbara.find_by_key("account:cyd"), "note", {arguments = {author = player, text = text}})
end)
nimbara.define_action("card", function(player, text) return nimbara.mint_item(player, "card", 1, {fields = {owner = player, real_name = text}}) end)` });
const backupDirectory = `${cluster.directory}-backups`;
process.on("exit", () => fs.rmSync(backupDirectory, { recursive: true, force: true }));
const makeMarker = (user, place) => `${user}-zq7-${place}`;
const [ada, bob, cyd] = await cluster.connectClients(makeMarker("ada", "account"), makeMarker("bob", "account"), "cyd");

const planters = {
  ...Object.fromEntries(["field", "name", "record", "timer", "entry"].map((place) => [place, (client, text) => callAction(client, place, text)])),
  offer: async (client, text) => requireOk(client.actions.offerTrade(cyd.self, { item: await callAction(client, "card", text) }, { cash: 1 })),
  chat: (client, text) => requireOk(client.actions.chat(text)),
  reason: (_, text, user) => cluster.requireApi("revive", { account: makeMarker(user, "account"), reason: text }),
};
const steps = Object.entries({ ada, bob }).flatMap(([user, client]) =>
  Object.entries(planters).map(([place, plant]) => () => plant(client, makeMarker(user, place), user)));
for (const random = new Random(Number(process.env.SEED ?? 1)); steps.length > 0;) await steps.splice(random.drawInteger(0, 1000) % steps.length, 1)[0]();
await cyd.logout(); // Its offers stay saved.
await cluster.waitForOperations();
await cluster.restartConsole();
await callAction(bob, "open");
await waitUntil("the history has the handlers' events", async () => (await cluster.requireApi("events?after=0&names=published")).entries.length === 4);

// Saved states are compressed, so an export stands for them, and a login shows the offers.
async function findMarkers() {
  const exportFile = `${cluster.directory}/export.sqlite`;
  fs.rmSync(exportFile, { force: true });
  await requireCommand("export", cluster.directory, "-o", exportFile);
  const files = ["history", "console"].flatMap((name) => fs.readdirSync(`${cluster.directory}/${name}`).map((file) => `${cluster.directory}/${name}/${file}`));
  const texts = [exportFile, `${cluster.directory}/erasures.txt`, ...files].map((file) => (fs.statSync(file, { throwIfNoEntry: false })?.isFile() ? fs.readFileSync(file, "latin1") : ""));
  const client = await cluster.connectClient("cyd");
  texts.push(...client.privateState.tradeOffers.map(({ offeredItem }) => offeredItem.fields.real_name));
  await client.logout();
  const listPlaces = (user) => PLACES.filter((place) => texts.some((text) => text.includes(makeMarker(user, place))));
  return { ada: listPlaces("ada"), bob: listPlaces("bob") };
}
const PLACES = [...Object.keys(planters), "account", "creation"];
const countErasures = async () => (await cluster.requireApi("log?command=erased")).operations.length;
const expectMarkers = async (stage) => expectEqual(`the markers ${stage}`, await findMarkers(), { ada: IS_CONTROL ? PLACES : [], bob: PLACES });

await requireCommand("backup", cluster.directory, "-o", `${backupDirectory}/before.backup`);
if (!IS_CONTROL) {
  await cluster.requireApi("erase", { account: makeMarker("ada", "account") });
  await waitUntil("the erasure is complete", async () => (await countErasures()) === 1);
}
await expectMarkers("after the erasure");

await cluster.restartConsole(() => fs.rmSync(`${cluster.directory}/history`, { recursive: true }));
if (!IS_CONTROL) await waitUntil("the erasure is repeated", async () => (await countErasures()) === 2);
await cluster.waitForHistory(bob);
await expectMarkers("in a rebuilt history");

await requireCommand("backup", cluster.directory, "-o", `${backupDirectory}/after.backup`); // It copies the list.
await restoreCluster(cluster, `${backupDirectory}/before.backup`);
await expectMarkers("after the restore");
