// A second import has an item row with the type and id of the first import, and a new character as its holder, as a newer
// dump of the former database has after a trade. The city creates that item again. --control keeps the row's holder.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: '[types.painting]\nkind = "item"',
  script: `nimbara.define_action("count_items", function(_, accounts)
  local item_count = 0
  for _, account in ipairs(accounts) do
    local character = nimbara.find_by_key("account:" .. account)
    item_count = item_count + (character and #character.items or 0)
  end
  return item_count
end)`,
});
const importRows = (runImport, characterRows, holderId) => {
  cluster.writeFiles({
    "import/characters.csv": `type,id,account\n${characterRows}`,
    "import/items.csv": `type,id,holder,balance\npainting,5,${holderId},1000\n`,
  });
  return runImport("import", cluster.directory, `${cluster.directory}/import/characters.csv`, `${cluster.directory}/import/items.csv`);
};
console.log(await importRows(requireCommand, "character,17,ada\n", 17));
// A refusal of the second import would be right too.
console.log(await importRows(runCommand, "character,17,ada\ncharacter,18,bob\n", IS_CONTROL ? 17 : 18));
expectEqual("the number of objects of the row painting:5", await callAction(await cluster.connectClient("observer"), "count_items", ["ada", "bob"]), 1);
