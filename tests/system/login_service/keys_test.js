// What a gateway accepts from the login service's keys, and their rotation.
import assert from "node:assert/strict";
import { createHmac, createPrivateKey } from "node:crypto";
import fs from "node:fs";
import test from "node:test";
import { Client, listCharacters } from "@nimbara/client";
import { waitUntil } from "../../audit/support.js";
import { requireCommand } from "../support/process_group.js";
import { describeProvider, LoginServices, startCluster, startServer } from "./login_services.js";
import { DiscordMock, encodeJson, generateKeys, signJwt } from "./providers.js";

const makeClaims = (claims) => ({ sub: "ada", exp: Math.floor(Date.now() / 1000) + 600, ...claims });
const getVerdict = (gateways, token) => listCharacters({ gateways, token }).then(() => "accepted", (error) => error.message);

test("a token key signs players' tokens, but no privileged one", async (context) => {
  const cluster = await startCluster(context);
  const keyFile = `${cluster.directory}/credentials/gateway/token_keys.pem`;
  const key = createPrivateKey(fs.readFileSync(`${cluster.directory}/credentials/login/signing_key.pem`));
  const checkClaims = (claims) => getVerdict(cluster.gateways, signJwt("EdDSA", makeClaims(claims), key));
  assert.equal(await checkClaims({}), "accepted");
  assert.equal(await getVerdict(cluster.gateways, cluster.makeToken("bob", { privileged: true })), "accepted");
  for (const claims of [{ privileged: true }, { service: true }]) assert.match(await checkClaims(claims), /only the token secret/);
  assert.match(await checkClaims({ aud: "other" }), /'aud'/);
  assert.match(await getVerdict(cluster.gateways, signJwt("HS256", makeClaims({ privileged: true }), key)), /algorithm/);
  const body = `${encodeJson({ alg: "HS256" })}.${encodeJson(makeClaims())}`;
  assert.match(await getVerdict(cluster.gateways, `${body}.${createHmac("sha256", fs.readFileSync(keyFile)).update(body).digest("base64url")}`), /signature/);

  // A community's own keys, for a gateway without a credentials directory.
  const pairs = ["RS256", "ES256"].map((algorithm) => ({ algorithm, ...generateKeys(algorithm) }));
  cluster.writeFiles({ "own.pem": pairs.map(({ publicKey }) => publicKey.export({ type: "spki", format: "pem" })).join("").replaceAll("\n", "\r\n") });
  const joinToken = await requireCommand("join-token", "edge", cluster.directory, "--gateway");
  await cluster.stopProcesses("gateway-0");
  cluster.commandLines.set("gateway-0", ["gateway", "--listen", cluster.gateways[0], "--threads", 2, "--join", joinToken, "--token-keys", `${cluster.directory}/own.pem`]);
  cluster.startProcesses("gateway-0");
  for (const { algorithm, privateKey } of pairs) assert.equal(await getVerdict(cluster.gateways, signJwt(algorithm, makeClaims(), privateKey)), "accepted");
  assert.match(await checkClaims({}), /signature/);

  const checkOwnKey = () => getVerdict(cluster.gateways, signJwt("RS256", makeClaims(), pairs[0].privateKey));
  cluster.writeFiles({ "own.pem": "-----BEGIN PUBLIC KEY-----\nMIIB" });
  await waitUntil("the gateway reports the partial file", () => cluster.readLog("gateway-0").includes("kept the former token keys"));
  assert.equal(await checkOwnKey(), "accepted");
  fs.rmSync(`${cluster.directory}/own.pem`);
  await waitUntil("the gateway drops the keys", async () => (await checkOwnKey()) !== "accepted");
});

test("a rotation refuses nobody", async (context) => {
  const cluster = await startCluster(context, { gatewayCount: 2 });
  const discord = await startServer(context, DiscordMock);
  const services = await new LoginServices().start(`token_lifetime_s = 600\n${describeProvider("discord", "discord", discord)}`, cluster);
  const player = await services.connectClient("100");
  const credential = await services.getCredential("101");
  const { token: formerToken } = await services.requestToken(credential);

  let isRotating = true;
  const verdicts = [];
  const logins = (async () => {
    while (isRotating) verdicts.push(await getVerdict(cluster.gateways, (await services.requestToken(credential, verdicts.length % 2)).token));
  })();
  const runStep = async (step, names, text, count) => {
    await requireCommand("login-key", step, cluster.directory);
    await waitUntil(`the logs have "${text}"`, () => names.every((name) => cluster.readLog(name).split(text).length > count));
    const verdictCount = verdicts.length;
    await waitUntil("further logins are answered", () => verdicts.length >= verdictCount + 4);
  };
  await runStep("add", ["gateway-0", "gateway-1"], "token_keys.pem: 2", 1);
  await runStep("activate", services.names, "the signing key has changed", 1);
  assert.equal(await getVerdict(cluster.gateways, formerToken), "accepted");
  await runStep("prune", ["gateway-0", "gateway-1"], "token_keys.pem: 1", 2);
  isRotating = false;
  await logins;
  assert.deepEqual(new Set(verdicts), new Set(["accepted"]));
  await assert.rejects(Client.connect({ gateways: cluster.gateways, token: formerToken }), /signature/);

  // The session resumes with a token of the new key.
  await cluster.stopProcesses(["gateway-0", "gateway-1"]);
  cluster.startProcesses(["gateway-0", "gateway-1"]);
  assert.ok((await player.actions.chat("still here")).isOk);
  assert.ok(player.tokenCount > 1);
  await player.logout();
});
