// The login service without a city: its flows, and what it refuses.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { Readable } from "node:stream";
import { pipeline } from "node:stream/promises";
import test from "node:test";
import { waitUntil } from "../../audit/support.js";
import { ProcessGroup, runCommand } from "../support/process_group.js";
import { decodeClaims, describeDiscord, describeOidc, describeProvider, LoginServices, PAGE_URL, ROLES, SHORT_TIMES, startServer, UserAgent, writeLoginFiles } from "./login_services.js";
import { CLIENT_ID, DiscordMock, encodeJson, generateKeys, GUILD_ID, OidcServer, ScriptedOidcMock, sendJson, signJwt } from "./providers.js";

process.setMaxListeners(20); // Each ProcessGroup adds one.

async function startServices(context, settings, services = new LoginServices(), instanceCount) {
  await services.start(settings, undefined, instanceCount);
  context.after(() => services.group.stopAllProcesses());
  return services;
}

async function startWithProvider(context, type) {
  const services = new LoginServices();
  const server = await startServer(context, type === "discord" ? DiscordMock : OidcServer);
  server.configureClient?.(`${services.url}/callback/sso`);
  server.users.set("100", [ROLES.citizen, "77"]).set("101", [ROLES.moderator, ROLES.donor]).set("102", [ROLES.donor]);
  await startServices(context, (type === "discord" ? describeDiscord : describeOidc)(server), services);
  return { server, services };
}

function assertRefusal({ status, location, text }, expectedStatus, pattern) {
  assert.deepEqual({ status, location }, { status: expectedStatus, location: null }, text);
  assert.match(text, pattern);
}

for (const type of ["discord", "sso"]) {
  test(`${type}: a login that spans two instances gives the claims of the user's roles`, async (context) => {
    const { services } = await startWithProvider(context, type);
    const { location } = await services.runLogin("100", `?return_to=${encodeURIComponent(`${PAGE_URL}?quality=low#old`)}`);
    assert.match(location, /^https:\/\/city\.test\/play\/\?quality=low#credential=[\w-]+$/);

    const first = await services.requestToken(await services.getCredential("100"));
    const { exp, ...claims } = decodeClaims((await services.requestToken(first.credential, 1)).token);
    assert.deepEqual(claims, { sub: `${type}:100`, aud: "nimbara", name: type === "discord" ? "user100" : "100" });
    assert.ok(exp <= Date.now() / 1000 + 30);
    const moderator = decodeClaims((await services.requestToken(await services.getCredential("101"))).token);
    assert.deepEqual([moderator.priority, moderator.reserved_slot, moderator.is_moderator], [20, true, true]);
    assertRefusal(await services.runLogin("102"), 403, /lack a role/);
    if (type === "discord") assertRefusal(await services.runLogin("103"), 403, /not a member/);
  });

  test(`${type}: forged state, and a reused or injected code, are refused`, async (context) => {
    const { services } = await startWithProvider(context, type);
    const [victim, other] = [new UserAgent("100"), new UserAgent("101")];
    const [victimUrl, otherUrl] = [new URL(await victim.getCallbackUrl(services.url)), new URL(await other.getCallbackUrl(services.url))];
    const replaceParameter = (url, name, value) => Object.assign(new URL(url), { search: new URLSearchParams({ ...Object.fromEntries(url.searchParams), [name]: value }) });
    const getCookieName = (url) => `login_${url.searchParams.get("state")}`;

    assertRefusal(await victim.sendRequest(otherUrl), 400, /has not begun/);
    for (const state of ["", "0".repeat(32)]) assertRefusal(await victim.sendRequest(replaceParameter(victimUrl, "state", state)), 400, /has not begun/);
    const forger = new UserAgent("100");
    const cookie = victim.cookies.get(getCookieName(victimUrl));
    forger.cookies.set(getCookieName(otherUrl), cookie).set(getCookieName(victimUrl), (cookie[0] === "A" ? "B" : "A") + cookie.slice(1));
    for (const url of [otherUrl, victimUrl]) assertRefusal(await forger.sendRequest(url), 400, /has not begun/);
    assert.equal((await services.requestToken(cookie)).status, 401);

    // PKCE binds the code to the attempt of its own browser.
    assertRefusal(await victim.sendRequest(replaceParameter(victimUrl, "code", otherUrl.searchParams.get("code"))), 400, /refused the code/);
    assert.equal(victim.cookies.has(getCookieName(victimUrl)), false);
    for (const agent of [victim, forger]) agent.cookies.set(getCookieName(victimUrl), cookie);
    assert.equal((await victim.sendRequest(victimUrl)).status, 303);
    assertRefusal(await victim.sendRequest(victimUrl), 400, /has not begun/);
    assertRefusal(await forger.sendRequest(victimUrl, services.addresses[1]), 400, /refused the code/);
  });
}

test("return_to leads only to a configured page, and users' text stays text", async (context) => {
  const { services } = await startWithProvider(context, "discord");
  const agent = new UserAgent("100");
  for (const url of ["https://other.test/play/", "//other.test/", "https://city.test.other.test/play/", "https://city.test@other.test/play/",
    "https://city.test/play/../other", "https://city.test/play/\\@other.test", "http://city.test/play/", "https://city.test:8443/play/",
    `https://other.test/?${PAGE_URL}`, `javascript:alert(1)//${PAGE_URL}`, `${PAGE_URL}?a\r\nSet-Cookie: b=c`, `${PAGE_URL}?${"a".repeat(1024)}`]) {
    assertRefusal(await agent.sendRequest(`${services.url}/?return_to=${encodeURIComponent(url)}`), 400, /return_to/);
  }
  const state = new URL(await agent.getCallbackUrl(services.url)).searchParams.get("state");
  assertRefusal(await agent.sendRequest(`${services.url}/callback/discord?state=${state}&error=<script>`), 403, /\(&#60;script&#62;\)/);
});

test("a user chooses among several providers, and one can't finish the login of another", async (context) => {
  const [discord, oidc] = [await startServer(context, DiscordMock), await startServer(context, ScriptedOidcMock)];
  const services = await startServices(context, describeProvider("discord", "discord", discord) + describeProvider("sso", "oidc", oidc));
  const agent = new UserAgent("100");
  assert.match((await agent.sendRequest(services.url)).text, /provider=discord.*provider=sso/);
  const url = await agent.getCallbackUrl(`${services.url}/?provider=sso`);
  assertRefusal(await agent.sendRequest(url.replace("/sso", "/discord")), 400, /has not begun/);
  for (const name of ["discord", "sso"]) {
    assert.equal(decodeClaims((await services.requestToken(await services.getCredential("100", `?provider=${name}`))).token).sub, `${name}:100`);
  }
  assert.equal(discord.pageCount, 0);
});

test("an ID token needs the provider's key, issuer, audience and nonce", async (context) => {
  const server = await startServer(context, ScriptedOidcMock);
  const services = await startServices(context, describeProvider("sso", "oidc", server));
  const signClaims = server.makeIdToken;
  const signWithHmac = (secret) => (claims) => {
    const body = `${encodeJson({ alg: "HS256" })}.${encodeJson(claims)}`;
    return `${body}.${createHmac("sha256", secret).update(body).digest("base64url")}`;
  };
  const changeClaims = (changes) => (claims) => signClaims({ ...claims, ...changes });
  for (const [makeIdToken, pattern] of [
    [changeClaims({ aud: "other client" }), /another audience/],
    [changeClaims({ aud: [CLIENT_ID, "other client"] }), /another audience/],
    [changeClaims({ azp: "other client" }), /another audience/],
    [changeClaims({ aud: undefined }), /another audience/],
    [changeClaims({ iss: "https://other.test" }), /another issuer/],
    [changeClaims({ nonce: undefined }), /nonce/],
    [changeClaims({ exp: Date.now() / 1000 - 120 }), /expired/],
    [changeClaims({ sub: "a".repeat(120) }), /120 bytes/],
    [changeClaims({ sub: "ada\x1f2" }), /U\+001F/],
    [(claims) => `${encodeJson({ alg: "none" })}.${encodeJson(claims)}.`, /signature/],
    [signWithHmac(server.keys.publicKey.export({ type: "spki", format: "pem" })), /signature/],
    [signWithHmac(Buffer.alloc(3)), /signature/], // The symmetric key of the key set.
    [(claims) => signJwt("RS256", claims, generateKeys("RS256").privateKey), /signature/],
    [(claims) => signJwt("HS256", claims, server.keys.privateKey), /alg/],
  ]) {
    server.makeIdToken = makeIdToken;
    assertRefusal(await services.runLogin("ada"), 502, pattern);
  }
  for (const algorithm of ["ES256", "EdDSA", "RS256"]) { // Each is a rotation of the provider's key.
    server.keys = generateKeys(algorithm);
    server.makeIdToken = (claims) => signJwt(algorithm, { ...claims, aud: [CLIENT_ID, "api"], azp: CLIENT_ID }, server.keys.privateKey);
    await services.getCredential("ada");
  }
});

test("Discord's rate limit of the token endpoint stops further requests", async (context) => {
  const { server, services } = await startWithProvider(context, "discord");
  let requestCount = 0;
  server.interceptRequest = (url, response) => url.pathname.endsWith("/token") && (++requestCount, sendJson(response, 429, {}, { "Retry-After": 600 }), true);
  assertRefusal(await services.runLogin("100"), 503, /429/);
  assertRefusal(await services.runLogin("100"), 503, /try again in \d+ s/);
  assert.equal(requestCount, 1);
});

test("the member list of a large server is read within its rate limit", async (context) => {
  const server = await startServer(context, DiscordMock);
  server.bucket.limit = 2;
  for (let index = 0; index < 4_500; ++index) server.users.set(String(10n ** 18n + BigInt(index)), [ROLES.citizen]);
  const lastUser = [...server.users.keys()].at(-1);
  const services = await startServices(context, SHORT_TIMES + describeDiscord(server), undefined, 1);
  const credential = await services.getCredential(lastUser);
  const listCount = server.listCount;
  await waitUntil("two further lists are read", () => server.listCount >= listCount + 2);
  assert.equal((await services.requestToken(credential)).status, 200);
  server.users.delete(lastUser);
  await waitUntil("the user is refused", async () => (await services.requestToken(credential)).status === 403);
  assert.equal(server.limitedCount, 0);
});

function* repeatForever(start, part) {
  for (yield start; ;) yield part.repeat(Math.ceil(16_384 / part.length));
}

test("endless requests and responses end, within a limit on memory", async (context) => {
  const server = await startServer(context, DiscordMock);
  server.users.set("100", [ROLES.citizen]);
  const services = await startServices(context, SHORT_TIMES + describeDiscord(server), undefined, 1);
  const processId = services.group.getProcessId("login-0");
  const readKilobytes = (name) => Number(fs.readFileSync(`/proc/${processId}/status`, "utf8").match(new RegExp(`${name}:\\s*(\\d+)`))[1]);
  const credential = await services.getCredential("100");
  execFileSync("prlimit", ["--pid", String(processId), `--data=${(readKilobytes("VmData") + 1_000_000) * 1024}`]);
  const initialKilobytes = readKilobytes("VmHWM");

  for (const [start, part] of [["GET /", "a"], ["GET / HTTP/1.1\r\n", "a: b\r\n"], ["POST /token HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n", "a"],
    ["POST /token HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", "1\r\na\r\n"]]) {
    const socket = net.connect(...services.addresses[0].split(":").reverse());
    await once(socket, "connect");
    await assert.rejects(pipeline(Readable.from(repeatForever(start, part)), socket.resume()));
  }

  const interceptPath = (suffix, answer) => (server.interceptRequest = (url, response) => url.pathname.endsWith(suffix) && (answer(response, url), true));
  const sendEndlessly = (start, part) => (response) => pipeline(Readable.from(repeatForever(start, part)), response.socket).catch(() => {});
  for (const path of ["/oauth2/token", "/users/@me", "/member"]) {
    for (const [start, part] of [["HTTP/1.1 200 OK\r\n", "a: b\r\n"], ["HTTP/1.1 200 OK\r\n\r\n", "["]]) {
      interceptPath(path, sendEndlessly(start, part));
      assertRefusal(await services.runLogin("100"), 502, /exceeds/);
    }
    interceptPath(path, (response) => response.end("[".repeat(100_000) + "]".repeat(100_000)));
    assertRefusal(await services.runLogin("100"), 502, /not the expected JSON/);
  }
  const makePage = (firstId) => Array.from({ length: 1000 }, (_, index) => ({ user: { id: String(firstId + index) }, roles: [] }));
  for (const [answer, cause] of [
    [sendEndlessly("HTTP/1.1 200 OK\r\n\r\n", "[{},"), "exceeds"],
    [(response) => response.end(`[${"{},".repeat(1_000_000)}{}]`), "not the expected JSON"],
    [(response) => sendJson(response, 200, makePage(1000)), "repeats a page"],
    [(response, url) => sendJson(response, 200, makePage(Number(url.searchParams.get("after")) + 1000)), "which is the limit"],
    [(response) => sendJson(response, 200, []), "has 0 entries"],
  ]) {
    const logSize = services.group.readLog("login-0").length;
    interceptPath(`/guilds/${GUILD_ID}/members`, answer);
    await waitUntil(`the log has "${cause}"`, () => services.group.readLog("login-0").slice(logSize).match(new RegExp(`roles of discord failed.*${cause}`)), 300_000);
    assert.equal((await services.requestToken(credential)).status, 200);
  }
  const growthKilobytes = readKilobytes("VmHWM") - initialKilobytes;
  context.diagnostic(`peak memory grew by ${growthKilobytes} kB`);
  // A sanitizer keeps freed memory.
  if (!process.env.NIMBARA_SANITIZERS) assert.ok(growthKilobytes < 200_000, `${growthKilobytes} kB`);
});

test("login.toml's errors name their lines, and unsafe settings are refused", async () => {
  const group = new ProcessGroup();
  const runLogin = async (settings, address = "127.0.0.1:0") => {
    writeLoginFiles(group, address, `page_urls = ["${PAGE_URL}"]\n${settings}`, "https://login.test");
    const { exitCode, stderr } = await runCommand("login", group.directory);
    assert.equal(exitCode, 1);
    return stderr;
  };
  const errors = await runLogin(`${describeProvider("sso", "oidc", { url: "http://provider.test" })}[providers.sso.roles]
staff = { id = "a", admit = true, claims = { privileged = true } }\n[providers.discord]\ntype = "discord"`);
  for (const pattern of [/login.toml:6: providers.sso.url: .*needs https/, /:11: .*admit: unknown key; did you mean "admits"/, /:11: .*claims.privileged: /,
    /sso.roles_claim: .*missing/, /discord.url: .*missing/]) {
    assert.match(errors, pattern);
  }
  const settings = describeProvider("sso", "oidc", { url: "http://127.0.0.1:1" });
  assert.match(await runLogin(settings), /run `nimbara login-key add`/);
  fs.mkdirSync(`${group.directory}/credentials`);
  await runCommand("login-key", "add", group.directory);
  assert.equal(fs.statSync(`${group.directory}/credentials/login/signing_key.pem`).mode & 0o777, 0o600);
  assert.match(await runLogin(settings, "0.0.0.0:0"), /unencrypted/);
});
