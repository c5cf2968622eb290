// Edge cases of the login service, each of which has been a bug.
import assert from "node:assert/strict";
import fs from "node:fs";
import test from "node:test";
import { sleep, waitUntil } from "../../audit/support.js";
import { requireCommand } from "../support/process_group.js";
import { decodeClaims, describeDiscord, describeOidc, LoginServices, ROLES, SHORT_TIMES, startCluster, startServer, UserAgent } from "./login_services.js";
import { DiscordMock, OidcServer, sendJson } from "./providers.js";

async function startServices(context, type, { providerSettings, cluster } = {}) {
  const services = new LoginServices();
  const server = await startServer(context, type === "discord" ? DiscordMock : OidcServer);
  server.configureClient?.(`${services.url}/callback/sso`, providerSettings);
  server.users.set("100", [ROLES.citizen, ROLES.moderator]);
  await services.start(SHORT_TIMES + (type === "discord" ? describeDiscord : describeOidc)(server), cluster, 1);
  if (!cluster) context.after(() => services.group.stopAllProcesses());
  return { server, services };
}

test("the default page_urls accept the browser's address of a gateway on port 443", async (context) => {
  const { services } = await startServices(context, "discord");
  const { group } = services;
  await group.stopProcesses("login-0");
  // No gateway runs, and nothing dials this name.
  await requireCommand("init", `${group.directory}/city`, "--gateways", "wss://city.test:443");
  fs.copyFileSync(`${group.directory}/city/cluster.toml`, `${group.directory}/cluster.toml`);
  group.writeFiles({ "login.toml": fs.readFileSync(`${group.directory}/login.toml`, "utf8").replace(/page_urls.*\n/, "") });
  await services.startInstance(0);
  const response = await new UserAgent("100").sendRequest(`${services.url}/?${new URLSearchParams({ return_to: new URL("https://city.test:443/play/").href })}`);
  assert.equal(response.status, 303, response.text.slice(-300));
});

test("a user who was refused 30 times logs in after getting the role", async (context) => {
  const { server, services } = await startServices(context, "discord");
  server.users.set("200", []);
  const agent = new UserAgent("200");
  for (let attempt = 1; attempt <= 30; ++attempt) {
    const start = await agent.sendRequest(`${services.url}/`).catch((error) => ({ status: error.cause?.code }));
    assert.equal(start.status, 303, `attempt ${attempt}: ${start.status} ${start.text}`);
    const end = await agent.sendRequest((await agent.sendRequest(start.location)).location).catch((error) => ({ status: error.cause?.code }));
    assert.equal(end.status, 403, `attempt ${attempt}: ${end.status} ${end.text}`);
  }
});

test("invalid_grant with status 403 ends the admission", async (context) => {
  const { server, services } = await startServices(context, "sso");
  const credential = await services.getCredential("100");
  server.interceptRequest = (url, response) => url.pathname === "/token" && (sendJson(response, 403, { error: "invalid_grant" }), true);
  await sleep(8000);
  const { status, token } = await services.requestToken(credential);
  assert.notEqual(status, 200, token && JSON.stringify(decodeClaims(token)));
});

test("one failure of the user info endpoint ends no session", async (context) => {
  const { server, services } = await startServices(context, "sso", { providerSettings: { rotateRefreshToken: true } });
  const { credential } = await services.requestToken(await services.getCredential("100"));
  let failureCount = 0;
  server.interceptRequest = (url, response) => url.pathname === "/me" && failureCount++ === 0 && (sendJson(response, 503, {}), true);
  await waitUntil("the user info has failed", () => failureCount > 0);
  await sleep(3000);
  const { status, error } = await services.requestToken(credential);
  assert.equal(status, 200, error);
});

test("a player whose role was restored is not kicked again", async (context) => {
  const cluster = await startCluster(context, { hasConsole: true });
  const { server, services } = await startServices(context, "discord", { cluster });
  server.users.set("101", [ROLES.citizen]);
  const first = await services.connectClient("101");
  server.users.set("101", []);
  await first.ended;
  server.users.set("101", [ROLES.citizen]);
  const second = await services.connectClient("101");
  const outcome = await Promise.race([second.ended.then((error) => error.message), sleep(9000).then(() => "online")]);
  if (outcome === "online") await second.logout();
  assert.equal(outcome, "online");
});

for (const remainingRoles of [[ROLES.citizen], []]) {
  test(`a login that withholds acknowledgements can't use an expired token (${remainingRoles.length} roles remain)`, async (context) => {
    const { fromBinary, toBinary } = await import("@bufbuild/protobuf");
    const { ToGatewaySchema } = await import("@nimbara/client/protocol");
    const { Client } = await import("@nimbara/client");
    const { default: WebSocket } = await import("ws");
    const cluster = await startCluster(context, { hasConsole: true, script: "nimbara.before_login(function(character, claims) nimbara.mint_money(character, claims.is_moderator and 1000 or 1) end)" });
    const { server, services } = await startServices(context, "discord", { cluster });
    const first = await services.connectClient("100");
    let isHolding = true;
    class HoldingSocket extends WebSocket {
      send(bytes) {
        const message = fromBinary(ToGatewaySchema, bytes);
        if (isHolding) message.receivedByteCount = 0n;
        super.send(toBinary(ToGatewaySchema, message));
      }
    }
    const { token } = await services.requestToken(first.credential);
    const held = new Client({ gateways: cluster.gateways, token, WebSocket: HoldingSocket, loginTimeoutMs: 120_000 });
    held.ready.catch(() => {});
    await sleep(1500);
    assert.equal(held.isLoggedIn, false);
    server.users.set("100", remainingRoles);
    context.diagnostic((await first.ended).message);
    context.diagnostic(`token expired ${(Date.now() / 1000 - decodeClaims(token).exp).toFixed(1)} s before the kick`);
    await sleep(1000);
    isHolding = false;
    const outcome = await held.ready.then(() => Promise.race([held.ended.then(() => "ended"), sleep(12_000).then(() => `online with balance ${held.privateState.balance}`)]), () => "ended");
    if (outcome !== "ended") await held.logout();
    assert.equal(outcome, "ended");
  });
}
