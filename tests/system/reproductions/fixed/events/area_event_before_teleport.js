// A character that is teleported before its next frame loses the area events of its former position,
// without the gap flag. --control waits for the event before `enter`.
import { Cluster, IS_CONTROL, expectEqual, findObject, pollCondition, recordChat, requireOk, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[placements.portal]\ntype = "prop"\nposition_m = [48, 50]\ndestination = { position_m = [220, 218] }' });
for (let trial = 0; trial < 10; ++trial) {
  const client = await cluster.connectClient(`player-${trial}`);
  const portal = await findObject(client, "prop");
  const chat = recordChat(client);
  client.actions.chat("Good night");
  if (IS_CONTROL) await waitUntil("the chat arrives", () => chat.texts.length > 0);
  await requireOk(client.actions.enter(portal));
  await pollCondition(() => chat.texts.length > 0 || chat.hasEventGap, 3000);
  expectEqual("the speaker's chat", chat, { texts: ["Good night"], hasEventGap: false });
}
