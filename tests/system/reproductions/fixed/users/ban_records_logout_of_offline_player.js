// Each ban of an offline player adds a `logout` entry to the history, the events and the webhooks, although no session ended.
// --control freezes the player instead.
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
await (await cluster.connectClient("ada")).logout();
await cluster.waitForEntry("ada", ({ name }) => name === "logout");
await cluster.requireApi(IS_CONTROL ? "freeze" : "ban", { account: "ada", reason: "Reported yesterday" });
const { entries } = await cluster.requireApi("events?names=login,logout");
expectEqual("the entries of ada's only session", entries.filter(({ actor }) => actor.key === "account:ada").map(({ name }) => name), ["login", "logout"]);
