// A character that one record moves twice gets no area event of the intermediate position, and no gap flag. Here a portal
// leads into a zone whose handler emits an alarm and ejects the player. With --login, `on_login` emits it and teleports.
// --control omits the handler's teleport.
// Variants: --login
import { Cluster, IS_CONTROL, expectEqual, findObject, hasOption, recordChat, requireOk, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: '[zones.vault]\narea_m = [290, 290, 310, 310]\n[placements.entrance]\ntype = "prop"\nposition_m = [52, 50]\ndestination = { position_m = [300, 300] }',
  script: `
local function raise_alarm(player)
  nimbara.emit_event("chat", { text = "alarm" }, { near = player })
  ${IS_CONTROL ? "" : "nimbara.teleport(player, { x = 100, y = 50 })"}
end
${hasOption("--login") ? "nimbara.on_login(raise_alarm)" : 'nimbara.on_zone_enter("vault", raise_alarm)'}` });
const client = cluster.startClient("ada");
const chat = recordChat(client);
await client.ready;
if (!hasOption("--login")) await requireOk(client.actions.enter(await findObject(client, "prop")));
await waitUntil("the handler has run", () => (IS_CONTROL ? chat.texts.length > 0 : client.location.x === 100));
await requireOk(client.actions.chat("marker"));
await waitUntil("the marker arrives", () => chat.texts.includes("marker"));
expectEqual("the player's events", chat, { texts: ["alarm", "marker"], hasEventGap: false });
