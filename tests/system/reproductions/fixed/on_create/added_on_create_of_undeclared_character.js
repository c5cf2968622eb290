// Without a table [types.character], `apply` accepts a further unnamed on_create, which existing characters skip.
import { runCommand } from "../../harness/cluster.js";
import { Cluster, expectEqual } from "../../harness/index.js";

const makeHandler = (amount) => `nimbara.on_create("character", function(character) nimbara.mint_money(character, ${amount}) end)\n`;
const cluster = await Cluster.start({ tables: "", script: makeHandler(10) });
await cluster.connectClient("ada");
cluster.writeFiles({ "scripts/main.lua": makeHandler(10) + makeHandler(20) });
const { exitCode, stderr } = await runCommand("apply", cluster.directory);
expectEqual("whether apply refuses the handler", exitCode !== 0 && stderr.includes("--skip-existing-objects"), true);
