// The library's Voice, through two real voice servers.
import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { Client, Voice } from "@nimbara/client";
import { ToVoiceSchema } from "@nimbara/client/protocol";
import WebSocket from "ws";
import { requireCommand } from "../support/process_group.js";
import { LocalCity, waitUntil } from "./local_city.js";

const SCRIPT = `
nimbara.define_action("voice", function(player, options) nimbara.set_voice(player, options) end)
nimbara.define_action("call", function(player) nimbara.set_channel_membership(player, "call:1", true) end)`;

async function runInVoiceCity(run) {
  const city = new LocalCity();
  const clients = [];
  try {
    await city.start({ initOptions: ["--replica-count", "1", "--simulation-node-count", "1", "--gateway-count", "1", "--voice-count", "2"] });
    city.writeFiles({ "scripts/voice.lua": SCRIPT });
    const connectClient = async (account) => {
      clients.push(await Client.connect({ gateways: city.gateways, token: await city.createToken(account) }));
      return clients.at(-1);
    };
    await run(city, city.output.match(/^Voice servers: (.*)$/m)[1].split(" "), connectClient);
  } finally {
    for (const client of clients) client.abortSession();
    await city.stop();
  }
}

test("players hear each other across voice servers, as scripts and staff permit", () => runInVoiceCity(async (city, servers, connectClient) => {
  const [ada, bob] = [await connectClient("ada"), await connectClient("bob")];
  const [speaker, listener] = [new Voice(ada, { servers: [servers[0]] }), new Voice(bob, { servers: [servers[1]] })];
  const opus = Uint8Array.of(1, 2, 3);
  let options = {};
  const timer = setInterval(() => speaker.sendFrame(opus, options), 20).unref();
  let latestFrame;
  listener.on("frame", (frame) => (latestFrame = frame));
  const waitForFrame = (description, isMatch = () => true) => {
    latestFrame = undefined;
    return waitUntil(description, () => latestFrame && isMatch(latestFrame) && latestFrame);
  };

  const frame = await waitForFrame("Bob hears Ada");
  assert.deepEqual({ ...frame, sequence: 0 }, { speaker: ada.self.id, sequence: 0, opus, channel: "", range: 15 });
  await waitUntil("status counts both players", async () => {
    const { voice_servers: reports = [] } = JSON.parse(await requireCommand("status", city.directory, "--json"));
    return reports.reduce((count, report) => count + (report.player_count ?? 0), 0) === 2;
  });
  assert.match(await requireCommand("status", city.directory), /VOICE SERVER +PLAYERS +SPEAKERS\nws:/);

  await waitUntil("the script is loaded", async () => (await ada.actions.call("voice", { talk_range: 7.5 })).isOk);
  await waitForFrame("the script's range applies", ({ range }) => range === 7.5);
  for (const client of [ada, bob]) assert.ok((await client.actions.joinChannel("radio")).isOk);
  options = { radioChannel: "radio" };
  await waitForFrame("the radio carries it", ({ channel }) => channel === "radio");
  for (const client of [ada, bob]) assert.ok((await client.actions.call("call")).isOk);
  await waitForFrame("the call carries it", ({ channel }) => channel === "call:1");

  await requireCommand("staff", "mute", "ada", city.directory, "--reason", "Shouting");
  await waitUntil("Ada is muted", () => speaker.isMuted);
  assert.ok((await ada.actions.call("voice", { is_muted: false })).isOk);
  assert.ok((await ada.actions.leaveChannel("radio")).isOk);
  await waitUntil("the voice server has both changes", () => speaker.channels.length === 1);
  assert.ok(speaker.isMuted, "a script has ended a mute by staff");
  await requireCommand("staff", "mute", "ada", city.directory, "--reason", "Apologized", "--enabled", "false");
  await waitUntil("Ada is unmuted", () => !speaker.isMuted);

  const pausedServer = await waitUntil("Bob is connected", () => listener.server);
  const processId = city.findProcess(pausedServer);
  process.kill(processId, "SIGSTOP");
  await waitForFrame("Bob hears Ada through a server that he has learned of", () => listener.server !== pausedServer);
  process.kill(processId, "SIGKILL");
  const killedServer = await waitUntil("Bob is connected", () => listener.server);
  process.kill(await waitUntil("that server runs", () => city.findProcess(killedServer)), "SIGKILL");
  await waitUntil("Bob has lost it", () => listener.server !== killedServer);
  await waitForFrame("Bob hears Ada after up has restarted a server");

  await bob.logout();
  assert.equal(listener.server, undefined);
  assert.throws(() => speaker.sendFrame(new Uint8Array(401)), /401 bytes; expected 1 to 400/);
  clearInterval(timer);
}));

test("endless input leaves a voice server's memory bounded", () => runInVoiceCity(async (city, [server], connectClient) => {
  const ada = await connectClient("ada");
  const voice = new Voice(ada, { servers: [server] });
  await waitUntil("the server admits a player", () => voice.server);
  voice.close();
  const processId = city.findProcess(server);
  const readPeakMebibytes = () => fs.readFileSync(`/proc/${processId}/status`, "utf8").match(/VmHWM:\s*(\d+)/)[1] / 1024;
  const initialMebibytes = readPeakMebibytes();
  const encodeMessage = (type) => toBinary(ToVoiceSchema, create(ToVoiceSchema, { type }));
  const speech = encodeMessage({ case: "speech", value: { opus: new Uint8Array(400) } });
  const inputs = [[ada.loginNonce, speech], [1n, speech], [ada.loginNonce, new Uint8Array(60_000)], [ada.loginNonce, new Uint8Array(1 << 20)]];
  // Each connection sends without reading, until the server ends it.
  await Promise.all(inputs.flatMap((input) => Array(4).fill(input)).map(async ([loginNonce, bytes]) => {
    const socket = new WebSocket(server).on("error", () => {});
    await once(socket, "open");
    socket.pause();
    socket.send(encodeMessage({ case: "hello", value: { protocolVersion: 1, character: ada.self.id, loginNonce } }));
    while (!(await new Promise((resolve) => socket.send(bytes, (error) => setImmediate(resolve, error)))));
    socket.terminate();
  }));
  // A sanitizer keeps freed memory.
  const isSanitized = fs.readFileSync(`/proc/${processId}/maps`, "utf8").match(/lib[at]san/);
  assert.ok(isSanitized || readPeakMebibytes() < initialMebibytes + 32, `${initialMebibytes} MiB have grown to ${readPeakMebibytes()}`);
  const laterVoice = new Voice(ada, { servers: [server] });
  await waitUntil("the server admits a player again", () => laterVoice.server === server);
  assert.equal(city.findProcess(server), processId);
}));

test("a city without the role's credential gets one, and a joined server serves until it is revoked", async () => {
  const city = new LocalCity();
  let ada;
  try {
    await requireCommand("init", city.directory, "--replica-count", "1", "--simulation-node-count", "1", "--gateway-count", "1");
    fs.rmSync(`${city.directory}/credentials/voice`, { recursive: true });
    await city.startCity();
    const token = await requireCommand("join-token", "voice1", city.directory, "--voice");
    await assert.rejects(requireCommand("voice", "--listen", "ws://127.0.0.1:0", "--join", token, "--peer-address", "0.0.0.0:0"), /other voice servers can dial/);
    await assert.rejects(requireCommand("gateway", "--listen", "ws://127.0.0.1:0", "--join", token), /is for role voice/);
    city.commandLines.set("joined", ["voice", "--listen", "ws://127.0.0.1:0", "--join", token]);
    city.startProcesses("joined");
    const listServers = async () => (JSON.parse(await requireCommand("status", city.directory, "--json")).voice_servers ?? []).map(({ address }) => address);
    await waitUntil("status lists both servers", async () => (await listServers()).length === 2);
    const [, firstServer] = city.output.match(/^Voice servers: (.*)$/m);
    const joinedServer = (await listServers()).find((address) => address !== firstServer);
    ada = await Client.connect({ gateways: city.gateways, token: await city.createToken("ada") });
    const voice = new Voice(ada, { servers: [joinedServer] });
    await waitUntil("a server admits Ada", () => voice.server);
    await requireCommand("revoke", "voice1", city.directory);
    await waitUntil("Ada is at the other server", () => voice.server === firstServer);
    await waitUntil("status lists one server", async () => (await listServers()).length === 1);
  } finally {
    ada?.abortSession();
    if (city.isRunning("joined")) await city.stopProcesses("joined", "SIGTERM");
    await city.stop();
  }
  assert.equal(city.exitCodes.get("joined"), 0);
});
