// With loginTimeoutMs: Infinity the TypeScript client ends its login after 1 ms, as setTimeout does for any value from 2^31. --control passes 2^31 - 1.
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start();
const client = cluster.startClient("ada", { loginTimeoutMs: IS_CONTROL ? 2 ** 31 - 1 : Infinity });
expectEqual("the result of the login", await client.ready.then(() => "ok", ({ reason }) => reason), "ok");
