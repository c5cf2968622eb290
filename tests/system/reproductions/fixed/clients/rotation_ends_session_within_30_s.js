// The login service adopts a rotated token_secret after 28 s, within the documented 30 s. A TypeScript client fetches its token up to
// 4 s before it redials, and ends the session at the first rejection after 30 s without asking getToken again.
// --control has the login service adopt the secret after 20 s.
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start();
const accounts = Array.from({ length: 24 }, (_, index) => `player${index}`);
const formerTokens = new Map(accounts.map((account) => [account, cluster.makeToken(account)]));
const clients = await Promise.all(accounts.map((account) =>
  cluster.connectClient(account, { getToken: () => formerTokens.get(account) ?? cluster.makeToken(account) })));

for (const role of ["gateway", "administrator"]) cluster.writeFiles({ [`credentials/${role}/token_secret`]: "5a".repeat(32) });
await sleep(IS_CONTROL ? 20_000 : 28_000);
formerTokens.clear();
const codes = await Promise.all(clients.map((client) => awaitResultCode(client.actions.call("ping"), 20_000)));
expectEqual("the count of failed actions among 24 clients", codes.filter((code) => code !== "ok").length, 0);
