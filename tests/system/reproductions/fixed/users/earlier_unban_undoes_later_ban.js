// A handler lifts a user's ban and then bans the user for an hour, in order to shorten it. If the two
// calls name different characters of that user, the unban applies last. In --control both name the second character.
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: "[players]\nmax_character_count = 2",
  script: `nimbara.define_action("replace_ban", function(_, characters)
    nimbara.unban_user(characters[1], "replaced")
    nimbara.ban_user(characters[2], "cheating", 3600)
  end)`,
});
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const [first, second] = [await createCharacter(options, "First"), await createCharacter(options, "Second")];

await callAction(await cluster.connectClient("bob"), "replace_ban", [second.id, IS_CONTROL ? second.id : first.id]);
await sleep(2000);
expectEqual("the login of the user", await cluster.startClient("ada").ready.then(() => "logged in", (error) => error.reason), "banned");
