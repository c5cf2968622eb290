// Loads the glTF models that the world's types name, when an object first needs one.
import type { Appearance, Client, WorldObject } from "@nimbara/client";
import { type Box3, Group, LoadingManager, Sphere } from "three";
import { type GLTF, GLTFLoader } from "three/addons/loaders/GLTFLoader.js";
import type { ClientFiles } from "../client_files.js";
import { reportFileError } from "../file_errors.js";
import { BakedBatch } from "./baked_batch.js";
import { type BakedClip, bakeModel, bakeRig, type Rig } from "./model_baker.js";

/** What an object looks like: its type's model, and then its attachments. */
export interface Outfit {
  batches: BakedBatch[];
  clips: ReadonlyMap<string, BakedClip>;
  bounds: Box3;
  /** Of a sphere around the object's position that contains `bounds`. */
  radius: number;
}

// Its value is absent while it loads, and after an error.
interface Resource<Value> {
  value?: Value;
  /** By path: the files that it was made from. */
  hashes: Map<string, string | undefined>;
}

export class TypeModels {
  readonly group = new Group();
  /** It changes whenever findOutfit may give another result for an unchanged object. */
  version = 0;
  readonly #client: Client;
  readonly #files: ClientFiles;
  readonly #isHighQuality: boolean;
  readonly #sources = new Map<string, Resource<GLTF>>(); // By path.
  readonly #rigs = new Map<string, Resource<Rig>>(); // By path and clips.
  readonly #batches = new Map<string, Resource<BakedBatch>>(); // By rig, node and path.

  constructor(client: Client, files: ClientFiles, isHighQuality: boolean) {
    this.#client = client;
    this.#files = files;
    this.#isHighQuality = isHighQuality;
    files.addListener(() => this.#discardChangedModels());
    client.on("world", () => ++this.version);
  }

  /** Returns undefined if the type has no model, or while that loads, or if it is broken. */
  findOutfit({ typeName, fields }: WorldObject): Outfit | undefined {
    const { types } = this.#client.world;
    const appearance = types.get(typeName)?.appearance;
    const rig = appearance && this.#findRig(appearance);
    const body = rig && this.#findBatch(appearance, rig, appearance.modelPath);
    if (!body) return undefined;
    const attachments = [...appearance.attachments].flatMap(([fieldName, nodeName]) => {
      const value = fields[fieldName];
      const path = typeof value === "string" && types.get(value)?.appearance.modelPath;
      return (path && this.#findBatch(appearance, rig, path, nodeName)) || [];
    });
    const { center, radius } = rig.bounds.getBoundingSphere(new Sphere());
    return { batches: [body, ...attachments], clips: rig.clips, bounds: rig.bounds, radius: center.length() + radius };
  }

  commitInstances(): void {
    for (const { value } of this.#batches.values()) value?.commitInstances();
  }

  #discardChangedModels(): void {
    const isChanged = ({ hashes }: Resource<unknown>) => [...hashes].some(([path, hash]) => this.#files.manifest.fileHashes.get(path) !== hash);
    for (const resources of [this.#sources, this.#rigs, this.#batches]) {
      for (const [key, resource] of resources) {
        if (!isChanged(resource)) continue;
        if (resource.value instanceof BakedBatch) resource.value.releaseResources();
        resources.delete(key);
      }
    }
    ++this.version;
  }

  // An edit's types may arrive before its files.
  #findSource(path: string): GLTF | undefined {
    const { fileHashes } = this.#files.manifest;
    if (this.#sources.has(path) || !fileHashes.has(path)) return this.#sources.get(path)?.value;
    const resource: Resource<GLTF> = { hashes: new Map([[path, fileHashes.get(path)]]) };
    this.#sources.set(path, resource);
    const reportError = (error: unknown) => this.#sources.get(path) === resource && reportFileError(path, error);
    // A .gltf file's buffers and images are client files too.
    const manager = new LoadingManager().setURLModifier((uri) => {
      if (/^(blob|data):/.test(uri)) return uri;
      const escapedUri = uri.replace(/%(?![\da-f]{2})|[#?]/gi, encodeURIComponent); // Some exporters escape nothing.
      const partPath = decodeURIComponent(new URL(escapedUri, `file:///${path.split("/").map(encodeURIComponent).join("/")}`).pathname.slice(1));
      resource.hashes.set(partPath, this.#files.manifest.fileHashes.get(partPath));
      return this.#files.getUrl(partPath);
    });
    manager.onError = () => reportError("one of its images or buffers can't be read");
    this.#files.downloadFile(path).then((bytes) => new GLTFLoader(manager).parseAsync(bytes, "")).then((value) => {
      resource.value = value;
      ++this.version;
    }, reportError);
    return undefined;
  }

  // Bakes once, also if that fails.
  #bakeResource<Value>(resources: Map<string, Resource<Value>>, key: string, paths: [string, ...string[]], bake: (source: GLTF) => Value): Value | undefined {
    const source = resources.has(key) ? undefined : this.#findSource(paths[0]);
    if (!source) return resources.get(key)?.value;
    const resource: Resource<Value> = { hashes: new Map(paths.flatMap((path) => [...(this.#sources.get(path)?.hashes ?? [])])) };
    resources.set(key, resource);
    try {
      resource.value = bake(source);
    } catch (error) {
      reportFileError(paths[0], error);
    }
    return resource.value;
  }

  #findRig({ modelPath, clips }: Appearance): Rig | undefined {
    return this.#bakeResource(this.#rigs, [modelPath, ...clips].join("\n"), [modelPath], (source) => bakeRig(source, clips));
  }

  #findBatch({ modelPath, clips }: Appearance, rig: Rig, path: string, nodeName?: string): BakedBatch | undefined {
    return this.#bakeResource(this.#batches, [path, nodeName, modelPath, ...clips].join("\n"), [path, modelPath], (source) => {
      const batch = new BakedBatch(bakeModel(source, rig, nodeName), this.#isHighQuality);
      this.group.add(batch.group);
      return batch;
    });
  }
}
