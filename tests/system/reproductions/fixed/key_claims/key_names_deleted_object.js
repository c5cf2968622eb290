// Without a fault, find_by_key returns an object that the actor's previous action has deleted, because the node asks the
// directory before it has sent that deletion. --control sends the lookup after the deletion's result.
import { Cluster, IS_CONTROL, PLATE_WORLD, callAction, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: PLATE_WORLD.tables, script: `${PLATE_WORLD.script}
nimbara.define_action("is_plate_taken", function(_, plate) return nimbara.find_by_key(plate) ~= nil end)` });
const client = await cluster.connectClient("alice");
const answers = [];
for (const plate of ["plate:A", "plate:B", "plate:C"]) {
  const car = await callAction(client, "create_car", plate);
  await waitUntil("the claim is granted", async () => (await callAction(client, "get_outcome", car)) === "granted");
  const deletion = callAction(client, "delete_car", car);
  if (IS_CONTROL) await deletion;
  answers.push(await callAction(client, "is_plate_taken", plate));
  await deletion;
}
expectEqual("whether find_by_key finds each plate in the action after its deletion", answers, [false, false, false]);
