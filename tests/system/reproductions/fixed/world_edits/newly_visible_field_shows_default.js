// After an edit makes a field public, clients see its default if the public fields then exceed 8 KiB.
// --control stays below that.
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, pollCondition } from "../../harness/index.js";

const makeTables = (visibility) => `[types.character.fields]
biography = { type = "text", visibility = "public" }
record = { type = "text", default = "clean", visibility = "${visibility}" }`;
const cluster = await Cluster.start({ tables: makeTables("server"),
  script: 'nimbara.define_action("set_fields", function(player, text) player.fields.biography, player.fields.record = text, text end)' });
const client = await cluster.connectClient("ada");
const text = "r".repeat(IS_CONTROL ? 3000 : 5000);
await callAction(client, "set_fields", text);
await cluster.applyFiles({ "world.toml": makeWorldFile(makeTables("public")) });
await pollCondition(() => client.self.fields.record === text, 30_000);
expectEqual("the client's value of the field", client.self.fields.record, text);
