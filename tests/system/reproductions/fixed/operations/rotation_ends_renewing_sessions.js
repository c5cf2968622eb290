// The documented rotation of token_secret gives the secret to the gateways in step 1 and to the login service in step 2, and
// promises that a session with `getToken` continues. A client ends its session at the second rejection, so if step 2 follows 3 s
// later, every session ends. With --simultaneous both steps are at one instant, and sessions still end, because two gateways adopt
// the secret up to 250 ms apart; it rotates up to 10 times. --control has one gateway and simultaneous steps.
// Variants: --simultaneous
import { createHmac, randomBytes } from "node:crypto";
import fs from "node:fs";
import { Cluster, IS_CONTROL, awaitResultCode, expectEqual, hasOption, sleep, waitUntil } from "../../harness/index.js";

const isSimultaneous = IS_CONTROL || hasOption("--simultaneous");
const cluster = await Cluster.start({ gatewayCount: IS_CONTROL ? 1 : 2 });
let loginServiceSecret = fs.readFileSync(`${cluster.directory}/credentials/gateway/token_secret`, "utf8").trim();
function issueToken(account) {
  const body = cluster.makeToken(account).split(".").slice(0, 2).join(".");
  return `${body}.${createHmac("sha256", loginServiceSecret).update(body).digest("base64url")}`;
}
const accounts = Array.from({ length: 16 }, (_, index) => `player${index}`);
const clients = await Promise.all(accounts.map((account) => cluster.connectClient(account, { getToken: () => issueToken(account) })));

for (let round = 0; round < (hasOption("--simultaneous") ? 10 : 2); ++round) {
  if (round > 0 && !IS_CONTROL) {
    // A restart changes the offset between the gateways' reads of the file.
    await cluster.stopProcesses("gateway-1", "SIGTERM");
    await sleep(250 * Math.random());
    cluster.startProcesses("gateway-1");
  }
  if (!IS_CONTROL) await waitUntil("every client has a standby", () => clients.every((client) => client.standbyGateway));
  const newSecret = randomBytes(32).toString("hex");
  for (const role of ["gateway", "administrator"]) cluster.writeFiles({ [`credentials/${role}/token_secret`]: newSecret });
  if (!isSimultaneous) await sleep(3000);
  loginServiceSecret = newSecret;
  await sleep(3000);
  const codes = await Promise.all(clients.map((client) => awaitResultCode(client.actions.call("ping"), 30_000)));
  expectEqual(`the failed actions after rotation ${round + 1}`, codes.filter((code) => code !== "ok"), []);
  if (codes.some((code) => code !== "ok")) break;
}
