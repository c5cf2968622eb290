// A repeated import has a new character, and another quantity in an item row of the first import. A changed row should change nothing,
// but the command fails, and creates nothing. --control changes the balance in the holder's row instead.
import { Cluster, IS_CONTROL, expectEqual, requireCommand, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: '[types.bread]\nkind = "item"\nmax_stack_size = 10' });
function importRows(runImport, characterRows, quantity) {
  cluster.writeFiles({ "import/characters.csv": `type,id,account,balance\n${characterRows}`, "import/items.csv": `type,id,holder,quantity\nbread,5,17,${quantity}\n` });
  return runImport("import", cluster.directory, `${cluster.directory}/import/characters.csv`, `${cluster.directory}/import/items.csv`);
}
await importRows(requireCommand, "character,17,ada,100\n", 3);
const { exitCode, stderr } = await importRows(runCommand, `character,17,ada,${IS_CONTROL ? 200 : 100}\ncharacter,18,bob,100\n`, IS_CONTROL ? 3 : 2);
console.log(stderr);
expectEqual("the exit code of the repeated import", exitCode, 0);
