// Draws every instance of a baked model with one call per primitive.
import { DoubleSide, DynamicDrawUsage, Group, InstancedBufferGeometry, InstancedInterleavedBuffer, InterleavedBufferAttribute, type Matrix4, Mesh, type MeshStandardMaterial, ShaderMaterial, type Texture } from "three";
import type { ClipPlayer } from "./clip_player.js";
import { createMaterial } from "./materials.js";
import type { BakedModel } from "./model_baker.js";

const INSTANCE_SIZE = 20; // A transform, and the attribute `animation`.
const INITIAL_CAPACITY = 16;
const TINTED_MATERIAL_NAME = "color";

export class BakedBatch {
  readonly group = new Group();
  readonly #meshes: Mesh<InstancedBufferGeometry, ShaderMaterial>[];
  readonly #jointTexture: Texture;
  #instances = new InstancedInterleavedBuffer(new Float32Array(), INSTANCE_SIZE);
  #count = 0;

  constructor({ primitives, jointTexture }: BakedModel, castsShadow: boolean) {
    this.#jointTexture = jointTexture;
    this.#meshes = primitives.map(({ geometry: { index, attributes }, material: sourceMaterial, isSkinned, firstJoint, isMirrored }) => {
      const source = sourceMaterial as MeshStandardMaterial;
      const { color, opacity, map, alphaTest, vertexColors, side, transparent, depthWrite } = source;
      const baked = { jointTexture, firstJoint, isSkinned, isTinted: source.name.toLowerCase() === TINTED_MATERIAL_NAME };
      const material = Object.assign(createMaterial({ color, opacity, map, alphaTest, vertexColors, flatShading: !attributes.normal, baked }), { side, transparent, depthWrite });
      const mesh = new Mesh(Object.assign(new InstancedBufferGeometry(), { index, attributes: { ...attributes } }), material);
      if (isMirrored) mesh.matrix.makeScale(-1, 1, 1); // The renderer then swaps the front faces; the shader ignores it.
      const { vertexShader, defines, uniforms } = material;
      const customDepthMaterial = new ShaderMaterial({ vertexShader, defines, uniforms, fragmentShader: "void main() { gl_FragColor = vec4(1); }", side: DoubleSide });
      return Object.assign(mesh, { frustumCulled: false, matrixAutoUpdate: false, matrixWorldNeedsUpdate: true, castShadow: castsShadow && !transparent, customDepthMaterial });
    });
    this.group.add(...this.#meshes).visible = false;
  }

  /** `color` is sRGB, as 0xRRGGBB. */
  addInstance(transform: Matrix4, player: ClipPlayer, color: number): void {
    if (this.#count === this.#instances.count) this.#growBuffer();
    const { array } = this.#instances;
    const offset = INSTANCE_SIZE * this.#count++;
    transform.toArray(array, offset);
    array[offset + 16] = player.row;
    array[offset + 17] = player.formerRow;
    array[offset + 18] = player.formerWeight;
    array[offset + 19] = color;
  }

  /** Replaces the instances with those that were added since the last call. */
  commitInstances(): void {
    this.group.visible = this.#count > 0;
    if (this.#count === 0) return;
    for (const { geometry } of this.#meshes) geometry.instanceCount = this.#count;
    this.#instances.clearUpdateRanges();
    this.#instances.addUpdateRange(0, INSTANCE_SIZE * this.#count);
    this.#instances.needsUpdate = true;
    this.#count = 0;
  }

  /** Frees the graphics memory. The renderer uploads again what other batches still use. */
  releaseResources(): void {
    this.group.removeFromParent();
    this.#jointTexture.dispose();
    for (const { geometry, material, customDepthMaterial } of this.#meshes) {
      for (const resource of [geometry, material, customDepthMaterial, material.uniforms.map?.value as Texture | undefined]) resource?.dispose();
    }
  }

  #growBuffer(): void {
    const array = new Float32Array(INSTANCE_SIZE * Math.max(INITIAL_CAPACITY, 4 * this.#count));
    array.set(this.#instances.array);
    this.#instances = new InstancedInterleavedBuffer(array, INSTANCE_SIZE).setUsage(DynamicDrawUsage);
    for (const { geometry } of this.#meshes) {
      geometry.dispose(); // The renderer keeps a geometry's instance limit until then.
      geometry.setAttribute("placement", new InterleavedBufferAttribute(this.#instances, 16, 0));
      geometry.setAttribute("animation", new InterleavedBufferAttribute(this.#instances, 4, 16));
    }
  }
}
