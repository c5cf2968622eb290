// Samples a glTF model's animations into a texture of joint matrices, so that the vertex shader
// animates each instance, and a frame costs no script time per joint.
import { AnimationMixer, Bone, Box3, type BufferGeometry, DataTexture, FloatType, InstancedMesh, LoopOnce, type Material, Matrix4, Mesh, type Object3D, RGBAFormat, SkinnedMesh, Vector3 } from "three";
import type { GLTF } from "three/addons/loaders/GLTFLoader.js";

const SAMPLES_PER_SECOND = 60;
const MAX_CLIP_ROW_COUNT = 240; // A longer clip has a lower rate. Eight clips then fit any GPU's texture.
const MAX_JOINT_COUNT = 680; // Each takes three texels of a row.
// A glTF model faces +z with y up, and a figure +x with z up.
const CITY_AXES = new Matrix4().set(0, 0, 1, 0, 1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 1);

export interface BakedClip {
  firstRow: number;
  rowCount: number;
  /** In s. */
  duration: number;
}

/** The transform of each node of a model in each row. Row 0 has the rest pose. */
export interface Rig {
  source: GLTF;
  rowCount: number;
  /** By state. */
  clips: Map<string, BakedClip>;
  nodeRows: Map<Object3D, Float32Array>;
  /** Of the rest pose, in the city's axes. */
  bounds: Box3;
}

export interface BakedPrimitive {
  geometry: BufferGeometry;
  material: Material;
  isSkinned: boolean;
  firstJoint: number;
  /** Its rest pose reverses the winding of its triangles. */
  isMirrored: boolean;
}

export interface BakedModel {
  primitives: BakedPrimitive[];
  jointTexture: DataTexture;
}

// The loader removes punctuation from `name`. A joint is preferred, because exporters give a mesh and a joint one name.
function findNode({ nodeRows }: Rig, name: unknown): Object3D {
  const nodes = [...nodeRows.keys()].filter(({ userData }) => userData.name === name);
  const node = nodes.find((candidate) => candidate instanceof Bone) ?? nodes[0];
  if (!node) throw new Error(`the model that it is attached to has no node "${String(name)}"`);
  return node;
}

/** `clipNames` is by state. Throws if the model lacks one of them. */
export function bakeRig(source: GLTF, clipNames: ReadonlyMap<string, string>): Rig {
  const { scene, animations } = source;
  const clips = new Map<string, BakedClip>();
  let rowCount = 1;
  const samplings = [...clipNames].map(([state, name]) => {
    const animation = animations.find((candidate) => candidate.name === name);
    if (!animation) throw new Error(`it has no animation "${name}"`);
    const clip = { firstRow: rowCount, rowCount: Math.min(MAX_CLIP_ROW_COUNT, Math.ceil(animation.duration * SAMPLES_PER_SECOND) + 1), duration: animation.duration };
    clips.set(state, clip);
    rowCount += clip.rowCount;
    return { animation, clip };
  });
  const nodeRows = new Map<Object3D, Float32Array>();
  scene.traverse((node) => nodeRows.set(node, new Float32Array(16 * rowCount)));
  const matrix = new Matrix4();
  const recordRow = (row: number) => {
    scene.updateMatrixWorld();
    for (const [node, rows] of nodeRows) matrix.multiplyMatrices(CITY_AXES, node.matrixWorld).toArray(rows, 16 * row);
  };
  const mixer = new AnimationMixer(scene);
  for (const { animation, clip } of samplings) {
    const action = Object.assign(mixer.clipAction(animation), { loop: LoopOnce, clampWhenFinished: true }).play();
    for (let index = 0; index < clip.rowCount; ++index) {
      Object.assign(action, { time: (clip.duration * index) / Math.max(1, clip.rowCount - 1), paused: false });
      mixer.update(0);
      recordRow(clip.firstRow + index);
    }
    action.stop(); // Restores the rest pose.
  }
  recordRow(0);
  const bounds = new Box3().setFromObject(scene).applyMatrix4(CITY_AXES);
  if (!Number.isFinite(bounds.isEmpty() ? 0 : bounds.min.distanceTo(bounds.max))) throw new Error("a position is not a finite number");
  return { source, rowCount, clips, nodeRows, bounds };
}

// Returns one transform, unless the mesh has the extension EXT_mesh_gpu_instancing.
function listInstances(mesh: Mesh): Matrix4[] {
  if (!(mesh instanceof InstancedMesh)) return [new Matrix4()];
  return Array.from({ length: mesh.count }, (_, index) => new Matrix4().fromArray(mesh.instanceMatrix.array, 16 * index));
}

/**
 * Returns the meshes of `source` as `rig` moves them. Unless `source` is the rig's own, its skins follow the
 * rig's joints of the same names, and its other meshes the node `nodeName`, without that node's scale.
 */
export function bakeModel(source: GLTF, rig: Rig, nodeName?: string): BakedModel {
  const isAttachment = nodeName !== undefined;
  const getRows = (node: Object3D) => rig.nodeRows.get(isAttachment ? findNode(rig, node.userData.name) : node) ?? new Float32Array();
  const joints: { rows: Float32Array; offset: Matrix4 }[] = [];
  const firstJoints = new Map<object, number>(); // By skeleton, or by instance.
  const addJoints = (mesh: Mesh, instance: Matrix4) => {
    if (mesh instanceof SkinnedMesh) {
      const { bones, boneInverses } = mesh.skeleton;
      return joints.push(...bones.map((bone, index) => ({ rows: getRows(bone), offset: mesh.bindMatrix.clone().premultiply(boneInverses[index] ?? new Matrix4()) })));
    }
    if (!isAttachment) return joints.push({ rows: getRows(mesh), offset: instance });
    const rows = rig.nodeRows.get(findNode(rig, nodeName)) ?? new Float32Array();
    const { x, y, z } = new Vector3().setFromMatrixScale(new Matrix4().fromArray(rows));
    return joints.push({ rows, offset: new Matrix4().makeScale(1 / x, 1 / y, 1 / z).multiply(mesh.matrixWorld).multiply(instance) });
  };
  const primitives: BakedPrimitive[] = [];
  source.scene.updateMatrixWorld();
  source.scene.traverse((node) => {
    if (!(node instanceof Mesh)) return;
    const mesh = node as Mesh;
    for (const instance of listInstances(mesh)) {
      const key = mesh instanceof SkinnedMesh ? mesh.skeleton : instance;
      const firstJoint = firstJoints.get(key) ?? joints.length;
      if (!firstJoints.has(key)) addJoints(mesh, instance);
      firstJoints.set(key, firstJoint);
      const joint = joints[firstJoint];
      const isMirrored = joint !== undefined && new Matrix4().fromArray(joint.rows).multiply(joint.offset).determinant() < 0;
      primitives.push({ geometry: mesh.geometry, material: mesh.material as Material, isSkinned: mesh instanceof SkinnedMesh, firstJoint, isMirrored });
    }
  });
  if (joints.length > MAX_JOINT_COUNT) throw new Error(`it has ${joints.length} joints and unskinned meshes; the limit is ${MAX_JOINT_COUNT}`);
  if (primitives.length === 0) throw new Error("it has no triangles");

  const texels = new Float32Array(12 * joints.length * rig.rowCount);
  const matrix = new Matrix4();
  for (let row = 0; row < rig.rowCount; ++row) {
    joints.forEach(({ rows, offset }, joint) => {
      const { elements } = matrix.fromArray(rows, 16 * row).multiply(offset).transpose();
      for (let index = 0; index < 12; ++index) texels[12 * (row * joints.length + joint) + index] = elements[index] ?? 0;
    });
  }
  const jointTexture = new DataTexture(texels, 3 * joints.length, rig.rowCount, RGBAFormat, FloatType);
  jointTexture.needsUpdate = true;
  return { primitives, jointTexture };
}
