// A car's field names a later row of the same import, which has --run-on-create. The car's on_create runs before that row
// exists, and sees its owner as a deleted object. --control names the characters' file first.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand } from "../../harness/index.js";

const ROW_COUNT = 30_000;
const cluster = await Cluster.start({
  tables: '[types.car]\nkind = "vehicle"\nfields.owner = { type = "object" }\nfields.has_owner = { type = "boolean" }',
  script: `nimbara.on_create("car", function(car) car.fields.has_owner = car.fields.owner.is_accessible end)
nimbara.define_action("has_owner", function() return nimbara.find_by_key("NIM-1").fields.has_owner end)`,
});
const rows = Array.from({ length: ROW_COUNT }, (_, index) => `character,${index},user${index}`);
cluster.writeFiles({
  "import/cars.csv": `type,unique_key,x_m,y_m,fields.owner\ncar,NIM-1,60,50,${ROW_COUNT - 1}\n`,
  "import/characters.csv": `type,id,account\n${rows.join("\n")}\n`,
});
const files = ["cars", "characters"].map((name) => `${cluster.directory}/import/${name}.csv`);
await requireCommand("import", cluster.directory, ...(IS_CONTROL ? files.reverse() : files), "--run-on-create");
expectEqual("whether on_create has found the car's owner", await callAction(await cluster.connectClient("observer"), "has_owner"), true);
