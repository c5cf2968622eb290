// An action deletes a car of a distant district, and the same player's next action finds it by its key, because the
// deletion reaches shard 0 only after the loan has returned. --control sends the lookup a second after the result.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[placements.car]\ntype = "vehicle"\nposition_m = [1800, 1000]\nunique_key = "car"', script: `
nimbara.define_action("delete_car", function() nimbara.delete_object(nimbara.find_by_key("car")) end)
nimbara.define_action("has_car", function() return nimbara.find_by_key("car") ~= nil end)` });
const client = await cluster.connectClient("ada");
await cluster.waitForObjects(1);
const deletion = callAction(client, "delete_car");
if (IS_CONTROL) await deletion.then(() => sleep(1000));
expectEqual("whether the action after the deletion finds the car", await callAction(client, "has_car"), false);
await deletion;
