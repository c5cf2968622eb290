// Usage: node bench/typescript/frame_cost.js
// Records what one player of a 400-player crowd receives from a real cluster, then stops the cluster
// and times the TypeScript client on those messages.
import { setTimeout as sleep } from "node:timers/promises";
import { Client, getDistance } from "@nimbara/client";
import WebSocket from "ws";
import { createScriptedClient } from "../../tests/system/typescript/fake_socket.js";
import { LocalCity, waitUntil } from "../../tests/system/typescript/local_city.js";

const PLAZA_CENTER = { x: 850, y: 1150, z: 0 };
const CROWD_SIZE = 400;
const RECORDING_DURATION_MS = 20_000;
const REPLAY_COUNT = 5;

function listPlayers(client) {
  return [...client.objects.values()].filter(({ kind }) => kind === "player_character");
}

async function recordMessages() {
  const messages = [];
  class RecordingSocket extends WebSocket {
    constructor(address) {
      super(address);
      this.on("message", (data) => messages.push(data));
    }
  }
  const city = new LocalCity();
  try {
    await city.start({ initOptions: ["--demo"], upOptions: ["--bots", "1000"] });
    const token = await city.createToken("observer", "--privileged");
    const gateways = city.gateways.slice(0, 1);
    const scout = await Client.connect({ gateways, token });
    await scout.actions.teleport(PLAZA_CENTER);
    const countCrowd = () =>
      listPlayers(scout).filter((player) => getDistance(player, PLAZA_CENTER) < 60).length;
    await waitUntil("the crowd has logged in", () => countCrowd() >= CROWD_SIZE);
    await scout.logout();
    const client = await Client.connect({ gateways, token, WebSocket: RecordingSocket });
    client.move({ x: 0.5, y: 0 });
    await sleep(RECORDING_DURATION_MS);
    client.abortSession();
  } finally {
    await city.stop();
  }
  return messages;
}

function formatDurations(durations) {
  durations.sort((first, second) => first - second);
  const format = (fraction) =>
    (1000 * durations[Math.floor(fraction * durations.length)]).toFixed(0);
  return `p50 ${format(0.5)} µs, p99 ${format(0.99)} µs`;
}

function replayMessages(messages) {
  const { client, deliverMessage } = createScriptedClient();
  const [applyDurations, poseDurations] = [[], []];
  let [updateCount, frameCount, byteCount, checksum] = [0, 0, 0, 0];
  const loginStartTime = performance.now();
  let index = 0;
  while (!client.isLoggedIn) deliverMessage(messages[index++]);
  const loginDuration = performance.now() - loginStartTime;
  client.on("frame", (updated) => {
    updateCount += updated.length;
    ++frameCount;
  });
  for (const message of messages.slice(index)) {
    const startTime = performance.now();
    deliverMessage(message);
    const appliedTime = performance.now();
    for (const object of client.objects.values()) checksum += client.getPose(object, appliedTime).x;
    poseDurations.push(performance.now() - appliedTime);
    applyDurations.push(appliedTime - startTime);
    byteCount += message.byteLength;
  }
  if (!client.isLoggedIn || !(checksum > 0)) throw new Error("the replay has failed");
  console.log(
    `${listPlayers(client).length} players, ${client.objects.size} objects, ${frameCount} frames of ` +
      `${(updateCount / frameCount).toFixed(0)} updates and ${(byteCount / frameCount).toFixed(0)} bytes; ` +
      `login ${loginDuration.toFixed(1)} ms; message ${formatDurations(applyDurations)}; ` +
      `all poses ${formatDurations(poseDurations)}`,
  );
  client.abortSession();
}

const messages = await recordMessages();
for (let count = 0; count < REPLAY_COUNT; ++count) replayMessages(messages);
