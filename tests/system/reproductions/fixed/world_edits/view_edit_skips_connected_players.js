// An edit that widens [view] must extend the view of a standing player. --control connects after the edit.
import { Cluster, IS_CONTROL, expectEqual, makeWorldFile, pollCondition } from "../../harness/index.js";

const tables = '[placements.statue]\ntype = "prop"\nposition_m = [300, 50]';
const cluster = await Cluster.start({ tables });
let client = IS_CONTROL ? undefined : await cluster.connectClient("ada");
await cluster.applyFiles({ "world.toml": makeWorldFile(`${tables}\n[view]\nmid_radius_m = 300`) });
client ??= await cluster.connectClient("ada");
expectEqual("whether the prop at 250 m enters the view", await pollCondition(() => client.objects.size === 2, 20_000), true);
