// A user whose valid account name has 119 or 120 bytes can't create a second character, whatever max_character_count is.
// --control uses 118 bytes.
import { createCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: "[players]\nmax_character_count = 3" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("a".repeat(IS_CONTROL ? 118 : 120)) };
await createCharacter(options, "First");
expectEqual("the second creation", await createCharacter(options, "Second").then(() => "ok", ({ detail }) => detail), "ok");
