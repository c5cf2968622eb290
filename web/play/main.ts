// Logs the player in, and runs the page. docs/guides/play.md describes it.
import { type Client, type GameEvent, SessionEndedError } from "@nimbara/client";
import { ActionSender } from "./action_sender.js";
import { GameHost } from "./api/game_host.js";
import { WorldScripts } from "./api/world_scripts.js";
import { Availability } from "./availability.js";
import { ClientFiles } from "./client_files.js";
import { type Config, fetchConfig } from "./config.js";
import { Controls } from "./controls.js";
import { DeveloperPanel } from "./developer_panel.js";
import { createNode, getElement, IS_TOUCH_SCREEN, setText } from "./dom.js";
import { startErrorReporting } from "./file_errors.js";
import { Scene } from "./graphics/scene.js";
import { startFocusHandling } from "./keyboard.js";
import { createLayout } from "./layout.js";
import { LevelLoader } from "./level.js";
import { startLogin } from "./login.js";
import { Minimap } from "./minimap.js";
import { addMovementInteractions } from "./movement_interactions.js";
import { Avatar } from "./physics/avatar.js";
import { Sounds } from "./sounds.js";
import { StanceControls } from "./stance.js";
import { addStockInterface } from "./stock/index.js";
import { discardCredentials } from "./token.js";
import { addVoicePanels } from "./voice/panels.js";
import { isVoiceSupported, VoiceChat } from "./voice/voice_chat.js";
import { addWeaponControls } from "./weapons.js";

const PANEL_INTERVAL_MS = 50;
// The game then starts with the stock interface, and the world's scripts follow.
const SCRIPT_WAIT_TIMEOUT_MS = 5000;

async function runPage(client: Client, config: Config, takeLoginEvents: () => GameEvent[]): Promise<void> {
  const levelLoader = new LevelLoader(client);
  const files = new ClientFiles(client, config);
  setText("notice", levelLoader.notice || "Loading…");
  await levelLoader.completion;

  const avatar = new Avatar(client, levelLoader);
  const scene = new Scene(client, avatar, files);
  const controls = new Controls(avatar, () => scene.view.heading);
  const sounds = new Sounds(client, files, () => scene.view.heading);
  const availability = new Availability(client);
  const actionSender = new ActionSender(availability);
  const host = new GameHost({ client, actionSender, files, scene, sounds });
  const game = host.createGame({ path: "the stock interface", signal: new AbortController().signal });
  addMovementInteractions(game, client, avatar);
  addWeaponControls(game, client, avatar, scene, new StanceControls(game, client, avatar));
  addStockInterface(game);
  if (config.voiceServers.length > 0 && client.isLoggedIn && isVoiceSupported()) {
    const voiceChat = new VoiceChat(client, config.voiceServers, () => scene.view.heading);
    scene.labels.isSpeaking = (id) => voiceChat.isSpeaking(id);
    addVoicePanels(game, voiceChat);
  } else if (config.voiceServers.length > 0) {
    game.addChatLine("Voice needs HTTPS, and a browser with WebCodecs.", "muted");
  }
  host.commands.addHint(game);
  const minimap = new Minimap(game, client);
  const developerPanel = config.isLocalDevelopment ? new DeveloperPanel(game, client, availability) : undefined;
  if (scene.failure) game.addChatLine(scene.failure, "failure");
  await Promise.race([new WorldScripts(host, files).completion, new Promise((resolve) => setTimeout(resolve, SCRIPT_WAIT_TIMEOUT_MS))]);
  for (const event of takeLoginEvents()) host.dispatchEvent(event);
  client.on("event", (event) => host.dispatchEvent(event));
  client.on("end", () => sounds.stopLoops());
  document.title = client.world.name || document.title;
  document.body.classList.add("playing");

  const getSource = () => [client.world, client.location.instance, levelLoader.level] as const;
  let source = getSource();
  let layout = createLayout(...source);
  let panelTime = 0;
  // An input's effect is shown before the next input is read.
  for (const name of ["click", "keydown", "submit"]) addEventListener(name, () => client.isLoggedIn && host.renderInterface());
  const drawFrame = () => {
    if (!client.isLoggedIn) return;
    requestAnimationFrame(drawFrame);
    if (getSource().some((value, index) => value !== source[index])) {
      source = getSource();
      layout = createLayout(...source);
    }
    const frameTime = performance.now();
    controls.advanceAvatar(frameTime);
    scene.drawFrame(layout, frameTime);
    const pose = avatar.getPose(client.self, frameTime);
    if (frameTime >= panelTime) {
      panelTime = frameTime + PANEL_INTERVAL_MS;
      minimap.drawMap(pose, layout, developerPanel?.partitions ?? []);
      document.body.classList.toggle("can-fly", client.steering.canFly);
      actionSender.updateStatus(levelLoader.notice);
      host.renderInterface();
      sounds.updateLoops();
    }
    minimap.showPosition(pose, avatar.correctionCount);
  };
  drawFrame();
}

document.body.classList.toggle("touch", IS_TOUCH_SCREEN);
addEventListener("submit", (event) => event.preventDefault()); // A form would load the page again.
startFocusHandling();
startErrorReporting();

try {
  const config = await fetchConfig();
  const client = await startLogin(config);
  const loginEvents: GameEvent[] = [];
  const unsubscribe = client.on("event", (event) => loginEvents.push(event));
  await client.ready;
  // A logout would free the slot that a reload needs. Without pageswap, a reload looks like a close.
  let mayBeReloading = !("onpageswap" in window);
  addEventListener("pageswap", ({ activation }) => (mayBeReloading = activation?.navigationType === "reload"));
  addEventListener("pagehide", () => {
    if (!mayBeReloading) void client.logout();
    client.abortSession(); // The page will read no further result.
  });
  await runPage(client, config, () => (unsubscribe(), loginEvents));
  throw await client.ended;
} catch (error) {
  if (error instanceof SessionEndedError && error.reason === "token_rejected") discardCredentials();
  setText("notice", `${(error as Error).message}. `);
  getElement("notice").append(Object.assign(createNode("button", "primary", "Reload"), { onclick: () => location.reload() }));
}
