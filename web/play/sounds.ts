// Plays the sounds that scripts request, and those that the types of nearby objects name.
import { type Client, getDistance, type Vector3, type WorldObject } from "@nimbara/client";
import type { ClientFiles } from "./client_files.js";
import { reportFileError } from "./file_errors.js";

const AUDIBLE_DISTANCE = 40; // In meters.
const MAX_LOOP_COUNT = 8;
const MIN_MOVING_SPEED = 0.2; // In m/s.

interface Voice {
  source: AudioBufferSourceNode;
  gain: GainNode;
  panner: StereoPannerNode;
}

export class Sounds {
  readonly #client: Client;
  readonly #files: ClientFiles;
  readonly #getViewHeading: () => number;
  readonly #buffers = new Map<string, Promise<AudioBuffer | undefined>>(); // By hash.
  #loops = new Map<string, Voice>(); // By object and hash.
  #context?: AudioContext;

  constructor(client: Client, files: ClientFiles, getViewHeading: () => number) {
    this.#client = client;
    this.#files = files;
    this.#getViewHeading = getViewHeading;
    client.on("change", (object, previous) => {
      const occasion = object.health < previous.health ? "damage" : object.isOpen === previous.isOpen ? "" : object.isOpen ? "open" : "close";
      const path = this.#findPath(object, occasion);
      if (path) this.playSound(path, object);
    });
    // A hidden page updates no loop, and a browser starts no sound before the player's first input.
    document.addEventListener("visibilitychange", () => document.hidden && this.stopLoops());
    for (const name of ["pointerup", "keydown"]) addEventListener(name, () => void this.#context?.resume());
  }

  playSound(path: string, position?: Vector3): void {
    if (navigator.userActivation?.hasBeenActive === false) return; // It would play late.
    if (position && getDistance(position, this.#client.location) > AUDIBLE_DISTANCE) return;
    const voice = this.#startVoice(path, false);
    if (position) this.#moveVoice(voice, position);
  }

  /** Starts, moves and stops the "loop" and "move" sounds, of which the nearest play. */
  updateLoops(): void {
    const { objects, location, world } = this.#client;
    const sources: { object: WorldObject; path: string; distance: number }[] = [];
    for (const object of objects.values()) {
      if (!world.types.get(object.typeName)?.appearance.sounds.size) continue;
      const isMoving = Math.hypot(object.velocity.x, object.velocity.y) > MIN_MOVING_SPEED && !object.parent;
      const path = (isMoving && this.#findPath(object, "move")) || this.#findPath(object, "loop");
      const distance = path ? getDistance(object, location) : Infinity;
      if (path && distance < AUDIBLE_DISTANCE) sources.push({ object, path, distance });
    }
    const loops = new Map<string, Voice>();
    for (const { object, path } of sources.sort((first, second) => first.distance - second.distance).slice(0, MAX_LOOP_COUNT)) {
      const key = `${object.id} ${this.#files.manifest.fileHashes.get(path)}`;
      const voice = this.#loops.get(key) ?? this.#startVoice(path, true);
      this.#loops.delete(key);
      this.#moveVoice(voice, object);
      loops.set(key, voice);
    }
    this.stopLoops();
    this.#loops = loops;
  }

  stopLoops(): void {
    for (const { source } of this.#loops.values()) source.stop();
    this.#loops.clear();
  }

  // An edit's types may arrive before its files.
  #findPath({ typeName }: WorldObject, occasion: string): string | undefined {
    const path = this.#client.world.types.get(typeName)?.appearance.sounds.get(occasion);
    return path && this.#files.manifest.fileHashes.has(path) ? path : undefined;
  }

  #startVoice(path: string, loop: boolean): Voice {
    const context = (this.#context ??= new AudioContext());
    const key = this.#files.manifest.fileHashes.get(path) ?? path;
    const buffer = this.#buffers.get(key) ??
      this.#files.downloadFile(path).then((bytes) => context.decodeAudioData(bytes)).catch((error: unknown) => void reportFileError(path, error));
    this.#buffers.set(key, buffer);
    const voice = { source: new AudioBufferSourceNode(context, { loop }), gain: new GainNode(context), panner: new StereoPannerNode(context) };
    voice.source.connect(voice.gain).connect(voice.panner).connect(context.destination);
    // A loop may be stopped before it has loaded, which needs a started source.
    if (loop) voice.source.start();
    void buffer.then((loaded) => {
      voice.source.buffer = loaded ?? null;
      if (!loop && loaded) voice.source.start();
    });
    return voice;
  }

  #moveVoice({ gain, panner }: Voice, position: Vector3): void {
    const { location } = this.#client;
    const distance = getDistance(position, location);
    const heading = this.#getViewHeading();
    const rightwardOffset = (position.x - location.x) * Math.sin(heading) - (position.y - location.y) * Math.cos(heading);
    gain.gain.value = (1 - distance / AUDIBLE_DISTANCE) ** 3;
    panner.pan.value = rightwardOffset / (distance + 2);
  }
}
