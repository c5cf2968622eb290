// Authentication, roles, limits and the listen address.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import https from "node:https";
import { test } from "node:test";
import { EXECUTABLE } from "../typescript/local_city.js";
import { ROLES, runCommand, runInCity, waitUntil } from "./console_city.js";

const VIEWER = ["characters", "events", "history", "level", "log", "object", "players", "scene", "search", "session", "snapshot", "status", "summaries", "trace", "world"];
const MODERATOR = [...VIEWER, "allowlist", "announce", "ban", "freeze", "kick", "membership", "mute", "return", "revive", "spectate", "teleport", "unban", "undelete"];
const EXPECTED_ENDPOINTS = {
  integration: ["events", "invoke", "session"],
  viewer: VIEWER,
  moderator: MODERATOR,
  administrator: [...MODERATOR, "acknowledge", "delete", "dismiss", "drain", "erase", "invoke", "mint", "spawn", "token"],
};

// Returns the status. Unlike fetch, it can set Host.
async function sendRequest(url, { body, ...options }) {
  const request = (url.startsWith("https") ? https : http).request(url, { agent: false, ...options }).end(body);
  const [response] = await once(request, "response");
  return response.resume().statusCode;
}

await test("access to the API", (context) => runInCity({}, async (city) => {
  const authorization = `Bearer ${city.tokens.administrator}`;

  await context.test("`up` tells the first operator how to log in", () => {
    assert.match(city.output, /^Console: http:\/\/127\.0\.0\.1:\d+\/\n.*nimbara staff add YOUR_NAME/m);
  });

  await context.test("each role has exactly its endpoints, and no token has none", async () => {
    const { endpoints } = (await city.get("session")).body;
    const send = (name, token) => endpoints[name].method === "GET" ? city.get(name, {}, { token }) : city.post(name, {}, { token });
    for (const role of ROLES) {
      const allowedNames = [];
      for (const name of Object.keys(endpoints)) {
        if ((await send(name, city.tokens[role])).status !== 403) allowedNames.push(name);
      }
      assert.deepEqual(allowedNames.sort(), [...EXPECTED_ENDPOINTS[role]].sort(), role);
    }
    for (const name of Object.keys(endpoints)) assert.equal((await send(name, "wrong.root")).status, 401, name);
    assert.equal(await sendRequest(`${city.url}api/players`, {}), 401);
    assert.deepEqual((await city.get("log")).body.operations.map(({ command }) => command), ROLES.map(() => "add"));
  });

  await context.test("only hashes are saved, and a revoked token ends at once", async () => {
    const token = await city.addMember("sam", "viewer");
    assert.equal((await city.get("players", {}, { token })).status, 200);
    const directory = `${city.directory}/console`;
    assert.equal(fs.statSync(directory).mode & 0o777, 0o700);
    for (const name of fs.readdirSync(directory)) assert.ok(!fs.readFileSync(`${directory}/${name}`).includes(token), name);
    assert.match((await city.runStaffCommand("add", "sam", "--role", "viewer")).stderr, /a member is named "sam"/);
    assert.match((await city.runStaffCommand("add", "local:root", "--role", "viewer")).stderr, /ASCII letters/);
    assert.match((await city.runStaffCommand("members")).stdout, /^sam +viewer/m);
    assert.equal((await city.runStaffCommand("revoke", "sam")).exitCode, 0);
    assert.equal((await city.get("players", {}, { token })).status, 401);
    assert.equal((await city.runStaffCommand("revoke", "sam")).exitCode, 1);
  });

  await context.test("an integration has only its named actions and events, and no private text", async () => {
    const token = city.tokens.integration;
    await city.loadScript();
    const ada = await city.connectPlayer("ada");
    await city.runOperation("membership", { account: "ada", channel: "police" });
    assert.ok((await ada.actions.call("sms", "secret")).isOk);
    assert.ok((await ada.actions.chat("secret", "police")).isOk);
    assert.ok((await ada.actions.chat("aloud")).isOk);
    const readEvents = async (options) => (await city.get("events", {}, options)).body.entries;
    await waitUntil("the chat is recorded", async () => JSON.stringify(await readEvents()).includes("aloud"));
    assert.equal((await readEvents()).filter((entry) => JSON.stringify(entry).includes("secret")).length, 3);

    const entries = await readEvents({ token });
    assert.deepEqual(entries.map(({ name }) => name), ["sms_sent", "chat"]);
    assert.doesNotMatch(JSON.stringify(entries), /secret/);
    for (const names of ["*", "s*", "chat*", "chat,login"]) assert.equal((await city.get("events", { names }, { token })).status, 403, names);
    const invokeEcho = () => city.post("invoke", { action: "echo" }, { token, key: "1" });
    assert.match((await invokeEcho()).body.error, /"echo" is not among the actions of integration/);

    assert.match((await city.runStaffCommand("add", "shop", "--role", "integration")).stderr, /needs --actions, --events or --endpoints/);
    assert.match((await city.runStaffCommand("scope", "viewer", "--events", "chat")).stderr, /no integration is named/);
    assert.equal((await city.runStaffCommand("scope", "integration", "--actions", "echo")).exitCode, 0);
    assert.equal((await city.finishOperation("invoke", { action: "echo" }, "1", token)).result, "OK");
    assert.equal((await city.get("events", {}, { token })).status, 403);
  });

  await context.test("an integration uses only its endpoints", async () => {
    const { stdout } = await city.runStaffCommand("add", "bot", "--role", "integration", "--endpoints", "players,allowlist,kick,ban");
    const token = stdout.trim();
    const { endpoints } = (await city.get("session", {}, { token })).body;
    assert.deepEqual(Object.keys(endpoints).sort(), ["allowlist", "ban", "events", "invoke", "kick", "players", "session"]);
    assert.ok((await city.get("players", {}, { token })).body.players.some(({ account }) => account === "ada"));
    assert.equal((await city.finishOperation("allowlist", { account: "visitor" }, "1", token)).result, "OK");
    assert.equal((await city.finishOperation("ban", { account: "visitor", reason: "a test" }, "2", token)).result, "OK");
    assert.match((await city.post("unban", { account: "visitor" }, { token })).body.error, /"unban" is not among the endpoints of bot/);
    for (const name of ["history", "object"]) assert.equal((await city.get(name, { object: "ada" }, { token })).status, 403);
    assert.equal((await city.get("events", {}, { token })).status, 403);
    assert.equal((await city.post("invoke", { action: "echo" }, { token, key: "3" })).status, 403);

    for (const name of ["token", "history", "*"])
      assert.match((await city.runStaffCommand("scope", "bot", "--endpoints", name)).stderr, /expected names among status, players/);
    assert.equal((await city.runStaffCommand("scope", "bot", "--actions", "*", "--events", "*")).exitCode, 0);
    assert.equal((await city.get("players", {}, { token })).status, 403);
  });

  await context.test("another site's POST is refused, and a proxy's is served", async () => {
    const post = (headers) => sendRequest(`${city.url}api/token`, { method: "POST", headers: { authorization, ...headers }, body: '{"account": "ada"}' });
    assert.equal(await post({ origin: "https://other.example", "sec-fetch-site": "cross-site" }), 403);
    assert.equal(await post({ origin: "https://console.example", host: "console.example" }), 200);
    assert.equal(await post({ origin: "https://console.example", "sec-fetch-site": "same-origin" }), 200);
    assert.equal(await sendRequest(`${city.url}api/token`, { method: "OPTIONS" }), 405);
  });

  await context.test("bad input gets an error that names its cause", async () => {
    const cases = [
      [city.post("announce", "{"), 400, /the body is not JSON/],
      [city.post("announce", "[]"), 400, /must be a JSON object/],
      [city.post("announce", { text: 5 }), 400, /text must be a string of 1 to 512 bytes/],
      [city.post("announce", { txt: "a" }), 400, /unknown parameter "txt"/],
      [city.post("announce", { text: "a".repeat(66_000) }), 413, /65,536 bytes/],
      [city.post("kick", { account: "ada" }), 400, /reason is required/],
      [city.post("invoke", `{"arguments": ${"[".repeat(30_000)}`), 400, /deeper than 17 levels/],
      [city.post("invoke", { action: "echo", arguments: "a".repeat(20_000) }, { key: "1" }), 400, /the limit is 16384/],
      [city.post("invoke", '{"action": "echo", "arguments": 18446744073709551615}', { key: "2" }), 400, /64-bit/],
      [city.post("invoke", { action: "echo" }, { key: "k".repeat(257) }), 400, /1 to 256 bytes/],
      [city.post("ban", { account: "ada", duration: "0d", reason: "a test" }), 400, /duration must be at least 1s/],
      [city.post("players", {}), 405, /expected GET/],
      [city.get("kick"), 405, /expected POST/],
      [city.get("missing"), 404, /no such endpoint/],
      [city.get("events", { limit: "ten" }), 400, /limit must be an integer from 1 to 10000/],
      [city.get("events", { after: 1e9 }), 400, /the history ends at sequence/],
      [city.get("scene", { start: "yesterday", x: 0, y: 0 }), 400, /^start: /],
    ];
    for (const [response, expectedStatus, pattern] of cases) {
      const { status, body } = await response;
      assert.match(body.error ?? body, pattern);
      assert.equal(status, expectedStatus, pattern);
    }
  });

  await context.test("one token's waiting requests are limited, and delay no other token", async () => {
    await city.runOperation("announce", { text: "The service character logs in" });
    const token = city.tokens.moderator;
    const gateways = city.gateways.map((address) => city.findProcess(address));
    for (const id of gateways) process.kill(id, "SIGSTOP");
    const responses = Array.from({ length: 40 }, () => city.post("announce", { text: "a" }, { token }));
    try {
      assert.equal((await Promise.race(responses)).status, 429);
      assert.equal((await city.get("log", {}, { token: city.tokens.viewer })).status, 200);
    } finally {
      for (const id of gateways) process.kill(id, "SIGCONT");
    }
    await Promise.all(responses);
  });
}));

await test("a console beyond loopback needs TLS, and logs in at a wss:// gateway", () => runInCity({ upOptions: ["--no-console"] }, async (city) => {
  assert.match((await city.runStaffCommand("players")).stderr, /no console runs/);
  const refusal = await runCommand(["console", city.directory, "--listen", "0.0.0.0:0"]);
  assert.match(refusal.stderr, /would carry staff tokens unencrypted/);

  const directory = `${city.directory}/credentials/administrator/tls`;
  fs.mkdirSync(directory);
  execFileSync("openssl", ["req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=test",
    "-addext", "subjectAltName=DNS:console.example,DNS:localhost", "-out", `${directory}/fullchain.pem`, "-keyout", `${directory}/privkey.pem`], { stdio: "ignore" });
  const settings = fs.readFileSync(`${city.directory}/cluster.toml`, "utf8");
  const replicas = settings.match(/^replica_addresses = \[([^\]]*)/m)[1].match(/[\d.]+:\d+/g).join();
  const unusedPort = settings.match(/^console_address = .*:(\d+)/m)[1];
  const options = { stdio: "ignore", env: { ...process.env, SSL_CERT_FILE: `${directory}/fullchain.pem` } };
  const servers = [
    ["console", city.directory, "--listen", "127.0.0.1:0", "--gateways", `wss://localhost:${unusedPort}`],
    ["gateway", "--listen", `wss://127.0.0.1:${unusedPort}`, "--replicas", replicas, "--credentials", `${city.directory}/credentials/gateway`,
      "--tls-certificate", `${directory}/fullchain.pem`, "--tls-key", `${directory}/privkey.pem`],
  ].map((commandLine) => spawn(EXECUTABLE, commandLine, options));
  const exits = servers.map((server) => once(server, "exit"));
  try {
    await waitUntil("the CLI reaches the console", async () => (await city.runStaffCommand("announce", "Hello")).stdout === "announce: OK");
    const { url } = JSON.parse(fs.readFileSync(`${city.directory}/console/local.json`, "utf8"));
    assert.match(url, /^https:\/\/127\.0\.0\.1:/);
    const headers = { authorization: `Bearer ${city.tokens.viewer}`, host: "console.example" };
    assert.equal(await sendRequest(`${url}api/players`, { headers, ca: fs.readFileSync(`${directory}/fullchain.pem`) }), 200);
    const untrusted = await runCommand(["staff", "players", "--url", url], { NIMBARA_STAFF_TOKEN: city.tokens.viewer });
    assert.match(untrusted.stderr, /certificate/);
  } finally {
    servers[0].kill("SIGTERM");
    servers[1].kill("SIGKILL");
    assert.deepEqual((await Promise.all(exits))[0], [0, null]);
  }
}));
