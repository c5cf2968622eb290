// Adapts a level's model to the page's light.
import { Light, type Material, Mesh, type MeshStandardMaterial, type Object3D, type ShaderMaterial, type Texture } from "three";
import { createMaterial } from "./materials.js";

// Keeps the base color, its texture and the transparency.
function simplifyMaterial(source: MeshStandardMaterial): Material {
  const { side, transparent, depthWrite } = source;
  return Object.assign(createMaterial(source), { side, transparent, depthWrite });
}

export function prepareLevelModel(model: Object3D): void {
  if (!model.matrixAutoUpdate) return; // It has been shown before.
  const materials = new Map<Material, Material>();
  model.traverse((node) => {
    node.matrixAutoUpdate = node.matrixWorldAutoUpdate = false;
    if (node instanceof Light) node.layers.disableAll();
    if (!(node instanceof Mesh)) return;
    const source = node.material as MeshStandardMaterial;
    if (!materials.has(source)) materials.set(source, simplifyMaterial(source));
    Object.assign(node, { material: materials.get(source), castShadow: !source.transparent });
  });
}

/** Frees the model's graphics memory. The renderer uploads it again if it is drawn later. */
export function releaseLevelModel(model: Object3D): void {
  model.removeFromParent().traverse((node) => {
    if (!(node instanceof Mesh)) return;
    const { geometry, material } = node as Mesh;
    geometry.dispose();
    ((material as ShaderMaterial).uniforms.map?.value as Texture | undefined)?.dispose();
  });
}
