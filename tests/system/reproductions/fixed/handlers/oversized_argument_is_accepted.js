// A player's argument of 12,000 bytes reaches the handler, although docs/reference/limits.md lists RESULT_MALFORMED above 8 KiB.
// --control nests 17 tables, which the same row of that page refuses.
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start();
const ada = await cluster.connectClient("ada");
const argument = IS_CONTROL ? Array.from({ length: 18 }).reduce((inner) => [inner], 1) : "x".repeat(12_000);
expectEqual("the result", (await ada.actions.call("ping", argument)).code, "malformed");
