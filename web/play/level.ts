// Downloads the level of the own instance, and derives its model and its collision triangles.
import { type Client, findLevel, type Rectangle } from "@nimbara/client";
import { Box3, BufferGeometry, Float32BufferAttribute, InstancedMesh, Matrix4, Mesh, type Object3D, Vector3 } from "three";
import { MeshBVH } from "three-mesh-bvh";
import { GLTFLoader } from "three/addons/loaders/GLTFLoader.js";

/** In the city's axes. */
export interface LoadedLevel {
  model: Object3D;
  /** Absent if nothing in the level is solid. */
  triangles?: MeshBVH;
  area: Rectangle;
  maxHeight: number;
}

// The parts of a packed level's JSON that selectCollisionMeshes changes.
interface PackedDocument {
  nodes: { mesh?: number; skin?: number; extensions?: { NIMBARA_level?: { collisionMesh: number } } }[];
  meshes: { primitives: { material?: number }[] }[];
}

function selectCollisionMeshes({ nodes, meshes }: PackedDocument): void {
  for (const node of nodes) {
    node.mesh = node.extensions?.NIMBARA_level?.collisionMesh;
    delete node.skin;
  }
  for (const primitive of meshes.flatMap(({ primitives }) => primitives)) delete primitive.material;
}

async function parseScene(loader: GLTFLoader, bytes: ArrayBuffer): Promise<Object3D> {
  const { scene } = await loader.parseAsync(bytes, "");
  scene.rotation.x = Math.PI / 2; // glTF's y is up.
  scene.updateMatrixWorld();
  return scene;
}

function listTransforms(mesh: Object3D): Matrix4[] {
  if (!(mesh instanceof InstancedMesh)) return [mesh.matrixWorld];
  return Array.from({ length: mesh.count }, (_, index) =>
    new Matrix4().fromArray(mesh.instanceMatrix.array, 16 * index).premultiply(mesh.matrixWorld),
  );
}

function indexTriangles(scene: Object3D): MeshBVH | undefined {
  const coordinates: number[] = [];
  const indexes: number[] = [];
  const vertex = new Vector3();
  scene.traverse((node) => {
    if (!(node instanceof Mesh)) return;
    const { index, attributes: { position } } = node.geometry as BufferGeometry;
    if (!position) return;
    for (const transform of listTransforms(node)) {
      const firstIndex = coordinates.length / 3;
      for (let offset = 0; offset < position.count; ++offset) {
        vertex.fromBufferAttribute(position, offset).applyMatrix4(transform).toArray(coordinates, coordinates.length);
      }
      for (let offset = 0; offset < (index ?? position).count; ++offset) indexes.push(firstIndex + (index?.getX(offset) ?? offset));
    }
  });
  if (indexes.length === 0) return undefined;
  return new MeshBVH(new BufferGeometry().setAttribute("position", new Float32BufferAttribute(coordinates, 3)).setIndex(indexes));
}

export async function parseLevel(bytes: ArrayBuffer): Promise<LoadedLevel> {
  // The parser counts the nodes of each mesh before it calls any hook of a plugin.
  const collisionLoader = new GLTFLoader().register((parser) => {
    selectCollisionMeshes(parser.json as PackedDocument);
    return { name: "NIMBARA_level" };
  });
  const [model, solids] = await Promise.all([parseScene(new GLTFLoader(), bytes), parseScene(collisionLoader, bytes)]);
  const { min, max } = new Box3().expandByObject(model).expandByObject(solids);
  return { model, triangles: indexTriangles(solids), area: { minX: min.x, minY: min.y, maxX: max.x, maxY: max.y }, maxHeight: max.z };
}

export class LevelLoader {
  /** Absent if the instance has none, or `notice` is set. */
  level?: LoadedLevel;
  /** Says why the instance's level is missing; otherwise empty. */
  notice = "";
  /** Resolves when the latest download has succeeded or failed. */
  completion = Promise.resolve();
  readonly #client: Client;
  // By hash, so that a return from an interior loads nothing.
  readonly #downloads = new Map<string, Promise<LoadedLevel>>();
  #hash?: string;

  constructor(client: Client) {
    this.#client = client;
    client.on("frame", () => this.#selectLevel());
    this.#selectLevel();
  }

  #selectLevel(): void {
    const { levels } = this.#client.world;
    const reference = findLevel(this.#client.world, this.#client.location.instance);
    if (reference?.hash === this.#hash) return;
    this.#hash = reference?.hash;
    this.level = undefined;
    this.notice = reference ? "Loading the level…" : "";
    const hashes = [...levels.values()].map(({ hash }) => hash);
    for (const hash of this.#downloads.keys()) if (!hashes.includes(hash)) this.#downloads.delete(hash);
    if (!reference) return;
    const download = this.#downloads.get(reference.hash) ?? this.#client.downloadLevel(reference).then(parseLevel);
    this.#downloads.set(reference.hash, download);
    const setResult = (level: LoadedLevel | undefined, notice: string) => {
      if (reference.hash === this.#hash) Object.assign(this, { level, notice });
    };
    this.completion = download.then(
      (level) => setResult(level, ""),
      (error: Error) => setResult(undefined, `The level did not load: ${error.message}. Reload the page to try again.`),
    );
  }
}
