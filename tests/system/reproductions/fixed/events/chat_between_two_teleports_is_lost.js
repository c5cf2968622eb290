// A player teleports, chats and teleports again within one step. It gets neither its own chat nor the gap flag.
// --control awaits each result.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, recordChat, requireOk, teleportPlayer } from "../../harness/index.js";

const client = await (await Cluster.start()).connectClient("speaker");
const chat = recordChat(client);
for (let trial = 0; trial < 5; ++trial) {
  for (const sendAction of [() => teleportPlayer(client, 100, 50), () => requireOk(client.actions.chat("hello")), () => teleportPlayer(client, 50, 50)]) {
    const result = sendAction();
    if (IS_CONTROL) await result;
  }
  await pollCondition(() => chat.texts.length > trial, 5000);
  expectEqual("the number of texts, and the gap flag", [chat.texts.length, chat.hasEventGap], [trial + 1, false]);
}
