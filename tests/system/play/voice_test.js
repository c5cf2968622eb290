// One page's microphone plays a WAV file, and another page's loudspeakers are measured.
import assert from "node:assert/strict";
import { test } from "node:test";
import { LocalCity, waitUntil } from "../typescript/local_city.js";
import { PHONE } from "./deployed_city.js";
import { launchBrowser, PlayerPage, TIMEOUT_MS } from "./player_page.js";

const FREQUENCY_HZ = 660;
const SMALL_WINDOW = { viewport: { width: 900, height: 540 } };

// Noise suppression would remove a steady tone, so it sounds for 0.3 s of each 0.5 s.
function makeWavFile() {
  const sampleRate = 48_000;
  const samples = Int16Array.from({ length: sampleRate }, (_, index) =>
    index % (sampleRate / 2) < 0.3 * sampleRate ? 12_000 * Math.sin((2 * Math.PI * FREQUENCY_HZ * index) / sampleRate) : 0);
  const header = Buffer.from("RIFF....WAVEfmt ....................data....");
  const fields = [[4, 36 + samples.byteLength], [16, 16], [20, 0x1_0001], [24, sampleRate], [28, 2 * sampleRate], [32, 0x10_0002], [40, samples.byteLength]];
  for (const [offset, value] of fields) header.writeUInt32LE(value, offset);
  return Buffer.concat([header, Buffer.from(samples.buffer)]);
}

// Runs in the page. It copies what reaches the loudspeakers into one analyser for each ear.
function installProbe() {
  const { AnalyserNode, AudioDestinationNode, AudioNode, ChannelSplitterNode } = globalThis;
  const { connect } = AudioNode.prototype;
  let splitter;
  AudioNode.prototype.connect = function (target, ...rest) {
    if (target instanceof AudioDestinationNode && this.context.sampleRate === 48_000) {
      splitter ??= new ChannelSplitterNode(this.context, { numberOfOutputs: 2 });
      globalThis.analysers ??= [0, 1].map((ear) => splitter.connect(new AnalyserNode(this.context, { fftSize: 32_768, smoothingTimeConstant: 0 }), ear));
      connect.call(this, splitter);
    }
    return connect.call(this, target, ...rest);
  };
}

// Returns each ear's level in dBFS over the last 0.7 s, and the strongest frequency.
function measureSound() {
  const [left, right] = globalThis.analysers.map((analyser) => {
    const samples = new Float32Array(analyser.fftSize);
    analyser.getFloatTimeDomainData(samples);
    return 10 * Math.log10(1e-20 + samples.reduce((sum, sample) => sum + sample * sample, 0) / samples.length);
  });
  const spectrum = new Float32Array(16_384);
  globalThis.analysers[0].getFloatFrequencyData(spectrum);
  return { left, right, frequency: (spectrum.indexOf(Math.max(...spectrum)) * 48_000) / 32_768 };
}

async function openPage(browser, city, name, pageOptions) {
  const context = await browser.newContext(pageOptions);
  await context.addInitScript(installProbe);
  const player = await new PlayerPage().loadPage({ newPage: () => context.newPage() }, city, name);
  await player.page.locator("#voice-status").waitFor();
  return player;
}

await test("a page hears another's microphone from the side on which that player stands", async () => {
  const city = new LocalCity();
  let browser;
  try {
    await city.start({ initOptions: ["--replica-count", "1", "--simulation-node-count", "1", "--gateway-count", "1"] });
    city.writeFiles({ "microphone.wav": makeWavFile() });
    browser = await launchBrowser(["--use-fake-device-for-media-stream", `--use-file-for-fake-audio-capture=${city.directory}/microphone.wav`]);
    // Bob has no permission for the microphone. He and Ada start 4 m apart, and both cameras look north.
    const bob = await openPage(browser, city, "bob", SMALL_WINDOW);
    const ada = await openPage(browser, city, "ada", { ...PHONE, permissions: ["microphone"] });
    await waitUntil("both positions are shown", async () => (await bob.readPosition()).length === 2 && (await ada.readPosition()).length === 2);
    const [nearEar, farEar] = (await ada.readPosition())[0] > (await bob.readPosition())[0] ? ["right", "left"] : ["left", "right"];
    const waitForSound = (description, isMatch) => waitUntil(description, async () => isMatch(await bob.page.evaluate(measureSound)), TIMEOUT_MS);
    const isTone = (sound) => Math.abs(sound.frequency - FREQUENCY_HZ) < 15 && Math.max(sound.left, sound.right) > -50;
    const isSilent = (sound) => Math.max(sound.left, sound.right) < -100;

    await bob.pressKey("n");
    await bob.waitForText("#voice-status", "No microphone");
    await waitForSound("nothing sounds at first", isSilent);
    await ada.page.keyboard.down("n");
    await waitForSound(`the tone is louder in the ${nearEar} ear`, (sound) => isTone(sound) && sound[nearEar] > sound[farEar] + 2.5);
    await bob.waitForText("#voice-status.speaking", "ada");
    await bob.saveScreenshot("voice-listener");
    await ada.saveScreenshot("voice-phone");
    await bob.turnCamera(Math.PI);
    await waitForSound(`the tone is louder in the ${farEar} ear`, (sound) => isTone(sound) && sound[farEar] > sound[nearEar] + 2.5);
    await ada.page.keyboard.up("n");
    await waitForSound("the release of the key ends it", isSilent);

    await ada.page.getByLabel("Voice settings").click();
    await ada.page.getByLabel("Microphone").selectOption({ index: 1 });
    await ada.page.getByLabel("Transmit").selectOption("activation");
    await waitForSound("voice activation transmits", isTone);
    await ada.saveScreenshot("voice-phone-settings");
    await bob.page.getByLabel("Voice settings").click();
    await bob.clickButton("#voice-players", "ada", "Mute");
    await waitForSound("Bob has muted Ada", isSilent);
    await bob.clickButton("#voice-players", "ada", "Unmute");
    await waitForSound("Bob has unmuted Ada", isTone);
    await bob.saveScreenshot("voice-settings");
    await bob.page.getByLabel(/Volume of/).fill("0");
    await waitForSound("Ada's volume is 0", isSilent);
    assert.deepEqual([...ada.errors, ...bob.errors], []);
  } finally {
    await browser?.close();
    await city.stop();
  }
});
