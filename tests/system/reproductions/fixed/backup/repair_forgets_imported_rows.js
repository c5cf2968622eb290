// A forced recovery of shard 0 loses the records of an import whose car has reached shard 1. `restore --from-replicas` keeps
// the car, but not its row, and prints no such repair. The repeated import creates the car again. --control loses no record.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, sleep } from "../../harness/index.js";
import { forceRecovery, restoreInPlace } from "../../harness/recovery.js";

const cluster = await Cluster.start({
  shardCount: 2,
  tables: '[types.car]\nkind = "vehicle"',
  script: 'nimbara.define_action("count_cars", function() return #nimbara.find_nearby({x = 1500, y = 500}, 10, {type = "car"}) end)',
});
cluster.writeFiles({ "import/cars.csv": "type,id,x_m,y_m,balance\ncar,1,1500,500,1000\n" });
const importCars = async () => console.log(await requireCommand("import", cluster.directory, `${cluster.directory}/import/cars.csv`));
await forceRecovery(cluster, 0, IS_CONTROL, importCars);
console.log(await restoreInPlace(cluster));
const client = await cluster.connectClient("observer");
await importCars();
await sleep(2000); // A new car would reach shard 1 in this time.
expectEqual("the number of objects of the row car:1", await callAction(client, "count_cars"), 1);
