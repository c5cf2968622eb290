// A character whose coupled objects have over 2 MiB of public state could not be banned or logged out.
// --control has 100 bytes per object.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.sign]\nkind = "prop"\nfields.text = { type = "text", visibility = "public" }', script: `
nimbara.define_action("carry_sign", function(player, byte_count)
  nimbara.couple(nimbara.create_object("sign", {position = player.position, fields = {text = string.rep("x", byte_count)}}), player)
end)` });
const ada = await cluster.connectClient("ada");
for (let round = 0; round < 28; ++round) await Promise.all(Array.from({ length: 10 }, () => callAction(ada, "carry_sign", IS_CONTROL ? 100 : 8000)));
expectEqual("the result of the ban", (await cluster.callApi("ban", { account: "ada", reason: "test" })).body.result, "OK");
