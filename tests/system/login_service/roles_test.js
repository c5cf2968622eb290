// Roles in a running city: the queue, scripts, removals and outages.
import assert from "node:assert/strict";
import test from "node:test";
import { Client } from "@nimbara/client";
import { sleep, waitUntil } from "../../audit/support.js";
import { requireCommand } from "../support/process_group.js";
import { decodeClaims, describeDiscord, describeOidc, LoginServices, ROLES, SHORT_TIMES, startCluster, startServer } from "./login_services.js";
import { DiscordMock, OidcServer, sendJson } from "./providers.js";

const SCRIPT = `
nimbara.before_login(function(character, claims)
  nimbara.mint_money(character, claims.is_moderator and 1000 or 1)
end)`;
// USE_DEFAULT_TIMES=1 prints the delays of a production configuration.
const TIMES = process.env.USE_DEFAULT_TIMES ? "" : SHORT_TIMES;

const requireSession = async (client) => assert.ok((await client.actions.chat("hello")).isOk);

// `initialRoles` is by user, and defaults to all roles. A later removal of the moderator role schedules a kick.
async function startCity(context, type, { instanceCount, providerSettings, tables, initialRoles = {} } = {}) {
  const cluster = await startCluster(context, { hasConsole: true, script: SCRIPT, tables });
  const services = new LoginServices();
  const server = await startServer(context, type === "discord" ? DiscordMock : OidcServer);
  server.configureClient?.(`${services.url}/callback/sso`, providerSettings);
  for (const user of ["100", "101", "102", "103"]) server.users.set(user, initialRoles[user] ?? [ROLES.citizen, ROLES.moderator, ROLES.donor]);
  // Discord's instances use the documented scope, and the others the console's local file.
  cluster.writeFiles({ console_token: await requireCommand("staff", "add", "login", cluster.directory, "--role", "integration", "--endpoints", "players,kick") });
  const console = type === "discord" ? `[console]\nurl = "http://${cluster.consoleAddress}"\ntoken_file = "console_token"\n` : "";
  await services.start(TIMES + console + (type === "discord" ? describeDiscord : describeOidc)(server), cluster, instanceCount);
  return { cluster, server, services };
}

for (const type of ["discord", "sso"]) {
  test(`${type}: a removed role ends the sessions that depend on it`, async (context) => {
    const { cluster, server, services } = await startCity(context, type);
    const [removed, demoted, deleted, bystander] = await Promise.all(["100", "101", "102", "103"].map((user) => services.connectClient(user)));
    const ownUser = await cluster.connectClient("website:100");
    assert.equal(demoted.privateState.balance, 1500);
    const { token: moderatorToken } = await services.requestToken(demoted.credential);
    await cluster.stopProcesses("login-1");

    const startTime = performance.now();
    server.users.set("100", []).set("101", [ROLES.citizen]).set("103", [ROLES.moderator]).delete("102");
    const awaitKick = async (client, pattern) => {
      const error = await client.ended;
      assert.equal(error.reason, "kicked");
      assert.match(error.message, pattern);
      context.diagnostic(`"${error.message}" after ${Math.round(performance.now() - startTime)} ms`);
    };
    await Promise.all([awaitKick(removed, /admits you/), awaitKick(deleted, /admits you/), awaitKick(demoted, /roles have changed/)]);
    await assert.rejects(Client.connect({ gateways: cluster.gateways, token: moderatorToken }), /expired/);

    // An instance that has missed the removal refuses the former credentials too.
    await services.startInstance(1);
    for (const index of [0, 1]) {
      await waitUntil("the removed user is refused", async () => (await services.requestToken(removed.credential, index)).status === 403);
      await waitUntil("the demoted user lacks the claim", async () => !decodeClaims((await services.requestToken(demoted.credential, index)).token).is_moderator);
    }
    await Promise.all([bystander, ownUser].map(requireSession));
    await Promise.all([bystander, ownUser].map((client) => client.logout()));
  });

  test(`${type}: an outage ends no session, and its removals follow it`, async (context) => {
    const { cluster, server, services } = await startCity(context, type, { instanceCount: 1 });
    const [player, removed] = await Promise.all(["100", "101"].map((user) => services.connectClient(user)));
    for (const failRequest of [(response) => sendJson(response, 500, {}), (response) => response.destroy(), (response) => sendJson(response, 401, { error: "invalid_client" }),
      (response) => sendJson(response, 429, {}, { "Retry-After": 1 }), (response) => response.end("<html>"), () => {}]) {
      let failureCount = 0;
      server.interceptRequest = (_, response) => (++failureCount, failRequest(response), true);
      await waitUntil("two checks have begun", () => failureCount >= (type === "discord" ? 2 : 3));
      assert.equal((await services.requestToken(player.credential)).status, 200);
    }
    server.users.set("101", []);
    await cluster.stopProcesses("login-0");
    await services.startInstance(0);
    for (const { credential } of [player, removed]) assert.equal((await services.requestToken(credential)).status, 200);
    await Promise.all([player, removed].map(requireSession));

    server.interceptRequest = undefined;
    assert.equal((await removed.ended).reason, "kicked");
    await requireSession(player);
    await player.logout();
  });
}

test("one instance follows a provider that rotates refresh tokens", async (context) => {
  const { server, services } = await startCity(context, "sso", { instanceCount: 1, providerSettings: { rotateRefreshToken: true } });
  const player = await services.connectClient("100");
  let refreshCount = 0;
  server.provider.on("refresh_token.consumed", () => ++refreshCount);
  await waitUntil("three refresh tokens are spent", () => refreshCount >= 3);
  assert.equal((await services.requestToken(player.credential)).status, 200);
  await requireSession(player);
  await player.logout();
});

test("roles order the queue, and a login leaves it with the user's present roles", async (context) => {
  const initialRoles = { 100: [ROLES.citizen], 101: [ROLES.citizen], 102: [ROLES.citizen, ROLES.donor] };
  const { server, services } = await startCity(context, "discord", { tables: "[players]\nmax_player_count = 1", initialRoles });
  const first = await services.connectClient("100");
  const positions = {};
  const queueUser = async (user) => {
    const client = await services.startClient(user, { onQueue: ({ position }) => (positions[user] = position) });
    await waitUntil(`${user} is queued`, () => positions[user]);
    return client;
  };
  const [citizen, donor, moderator] = [await queueUser("101"), await queueUser("102"), await queueUser("103")];
  await waitUntil("the queue is ordered by priority", () => positions[103] === 1 && positions[102] === 2 && positions[101] === 3);

  server.users.set("103", [ROLES.citizen]);
  for (const index of [0, 1]) {
    await waitUntil("the role is removed", async () => !decodeClaims((await services.requestToken(moderator.credential, index)).token).is_moderator);
  }
  // The former token expires after 5 s. Each instance's kick begins after 6 to 7 s, and must find no session.
  await sleep(10_000);
  assert.deepEqual([first, moderator].map((client) => client.isLoggedIn), [true, false]);
  await first.logout();
  await moderator.ready;
  assert.equal(moderator.privateState.balance, 501);
  assert.deepEqual([donor.isLoggedIn, citizen.isLoggedIn], [false, false]);
  for (const [leaving, entering] of [[moderator, donor], [donor, citizen]]) await Promise.all([leaving.logout(), entering.ready]);
  await citizen.logout();
});

test("staff enter a full city", async (context) => {
  const initialRoles = { 100: [ROLES.citizen], 101: [ROLES.citizen, ROLES.donor] };
  const { services } = await startCity(context, "discord", { tables: "[players]\nmax_player_count = 2\nreserved_slot_count = 1", initialRoles });
  const player = await services.connectClient("100");
  let position;
  const donor = await services.startClient("101", { onQueue: (status) => (position = status.position) });
  await waitUntil("the donor is queued", () => position === 1);
  const moderator = await services.connectClient("102");
  assert.equal(donor.isLoggedIn, false);
  await Promise.all([player.logout(), moderator.logout(), donor.ready]);
  await donor.logout();
});
