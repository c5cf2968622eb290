// The placements with a unique_key exceed 16 MiB, and a late one has a taken key. `apply` fails, but the scripts and the earlier
// placements are live. --control has 100 placements.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, runCommand } from "../../harness/index.js";

const tables = '[types.sign]\nkind = "prop"\nfields.text = { type = "text" }\n[placements.first]\ntype = "sign"\nposition_m = [500, 400]\n';
const placements = Array.from({ length: IS_CONTROL ? 100 : 2200 }, (_, index) =>
  `[placements.sign${index}]\ntype = "sign"\nunique_key = "sign${index}"\n` +
  `position_m = [${500 + (index % 1400)}, 500]\nfields.text = "${"x".repeat(8000)}"\n`);
const cluster = await Cluster.start({ tables: `${tables}unique_key = "sign99"\n`,
  script: 'nimbara.define_action("has_sign", function() return nimbara.find_by_key("sign0") ~= nil end)' });
const client = await cluster.connectClient("ada");
cluster.writeFiles({ "world.toml": makeWorldFile(tables + placements.join("")) });
const { stderr } = await runCommand("apply", cluster.directory);
assert.match(stderr, /key 'sign99' is taken/);
expectEqual("whether the refused edit has created a placement", await callAction(client, "has_sign"), false);
