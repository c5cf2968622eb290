// Draws every instance of a model with one call. The vertex shader colors each and swings its limbs.
import { type BufferGeometry, Color, DynamicDrawUsage, InstancedBufferAttribute, InstancedMesh, type Material, type Matrix4 } from "three";

/** Four sRGB colors as 0xRRGGBB, which a float holds exactly. */
export type Palette = readonly [main: number, skin: number, hair: number, trousers: number];

const MAX_INSTANCE_COUNT = 8192;

export function createPalette(color: string): Palette {
  return [new Color(color).getHex(), 0, 0, 0];
}

export class ModelBatch {
  readonly mesh: InstancedMesh;
  readonly #palettes = new InstancedBufferAttribute(new Float32Array(4 * MAX_INSTANCE_COUNT), 4);
  readonly #limbAngles = new InstancedBufferAttribute(new Float32Array(2 * MAX_INSTANCE_COUNT), 2);
  #count = 0;

  constructor(geometry: BufferGeometry, material: Material) {
    geometry.setAttribute("palette", this.#palettes).setAttribute("limbAngles", this.#limbAngles);
    this.mesh = Object.assign(new InstancedMesh(geometry, material, MAX_INSTANCE_COUNT), { frustumCulled: false });
  }

  addInstance(transform: Matrix4, palette: Palette, swingAngle = 0, armAngle = 0): void {
    if (this.#count === MAX_INSTANCE_COUNT) return;
    this.mesh.setMatrixAt(this.#count, transform);
    this.#palettes.setXYZW(this.#count, ...palette);
    this.#limbAngles.setXY(this.#count++, swingAngle, armAngle);
  }

  /** Replaces the mesh's instances with those that were added since the last call. */
  commitInstances(): void {
    this.mesh.count = this.#count;
    this.mesh.visible = this.#count > 0;
    for (const attribute of this.#count > 0 ? [this.mesh.instanceMatrix, this.#palettes, this.#limbAngles] : []) {
      attribute.setUsage(DynamicDrawUsage).addUpdateRange(0, this.#count * attribute.itemSize);
      attribute.needsUpdate = true;
    }
    this.#count = 0;
  }
}
