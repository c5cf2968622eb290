// A key whose owner is deleted is refused to a claim of the same batch. --control awaits the deletion first.
// Variants: --four-shards
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, PLATE_WORLD, callAction, expectEqual, hasOption, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: hasOption("--four-shards") ? 4 : 1, ...PLATE_WORLD });
const player = await cluster.connectClient("ada");
const awaitOutcome = (car) => waitUntil("the claim has an outcome", () => callAction(player, "get_outcome", car));
const car = await callAction(player, "create_car", "plate");
assert.equal(await awaitOutcome(car), "granted");
if (IS_CONTROL) await callAction(player, "delete_car", car);
expectEqual("the outcome of the second claim", await awaitOutcome(await callAction(player, IS_CONTROL ? "create_car" : "replace_car", "plate")), "granted");
