// The TypeScript client can't log in with a service token. --control uses a privileged player's token.
import { Cluster, IS_CONTROL, expectEqual } from "../harness/index.js";

const cluster = await Cluster.start();
const client = cluster.startClient("staff-tool", { claims: IS_CONTROL ? { privileged: true } : { service: true } });
expectEqual("the outcome of the login", await client.ready.then(() => "ok", ({ reason }) => reason), "ok");
