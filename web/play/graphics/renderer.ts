// The WebGL context, the light and the sky. Without a GPU, it trades image quality for frame rate.
import { BackSide, type Camera, Color, Float32BufferAttribute, MathUtils, Mesh, Scene, ShaderMaterial, SphereGeometry, type Vector3, WebGLRenderer } from "three";
import { mergeGeometries } from "three/addons/utils/BufferGeometryUtils.js";
import { hashNumbers } from "../appearance.js";
import { VIEW_DISTANCE } from "./follow_camera.js";
import { HORIZON_COLOR, sun, SUN_OFFSET } from "./materials.js";

export const SHADOW_RADIUS = 110; // In meters, as is the next.
const SHADOW_GRID_SPACING = 20;
const ZENITH_COLOR = new Color("#4a90e2");
const CLOUD_COUNT = 14;
const MIN_RESOLUTION_SCALE = 0.6;
const SLOW_FRAME_MS = 60;
const FAST_FRAME_MS = 40;
const ADAPTATION_FRAME_COUNT = 15;

function paintSphere(sphere: SphereGeometry, getColor: (normalZ: number) => Color): SphereGeometry {
  const normals = sphere.rotateX(Math.PI / 2).getAttribute("normal");
  const colors = Array.from({ length: normals.count }, (_, index) => getColor(normals.getZ(index)).convertLinearToSRGB().toArray());
  return sphere.setAttribute("color", new Float32BufferAttribute(colors.flat(), 3));
}

function createSky(): Mesh {
  const radius = 0.98 * VIEW_DISTANCE;
  const parts = [paintSphere(new SphereGeometry(radius, 16, 10, 0, 2 * Math.PI, 0, Math.PI / 2), (z) => HORIZON_COLOR.clone().lerp(ZENITH_COLOR, 1 - (1 - Math.max(0, z)) ** 6))];
  for (let index = 0; index < 3 * CLOUD_COUNT; ++index) {
    const [cloud, lobe] = [Math.floor(index / 3), (index % 3) - 1];
    const size = (lobe === 0 ? 12 : 8) * (0.7 + 0.7 * hashNumbers(cloud));
    parts.push(
      paintSphere(new SphereGeometry(size, 8, 5), (z) => HORIZON_COLOR.clone().lerp(new Color("#fff"), 0.75 + z / 4))
        .scale(0.2, 1.4, 0.4)
        .translate(0.96 * radius, lobe * 1.6 * size, 0.3 * size)
        .rotateY(-0.13 - 0.25 * hashNumbers(cloud, 1))
        .rotateZ((2 * Math.PI * cloud) / CLOUD_COUNT),
    );
  }
  const material = new ShaderMaterial({
    vertexShader: "varying vec3 vColor; void main() { vColor = color; gl_Position = projectionMatrix * modelViewMatrix * vec4(position, 1); }",
    fragmentShader: "varying vec3 vColor; void main() { gl_FragColor = vec4(vColor, 1); }",
    vertexColors: true,
    side: BackSide,
  });
  const sky = new Mesh(mergeGeometries(parts), material);
  sky.renderOrder = Infinity;
  return sky;
}

function createContext(canvas: OffscreenCanvas, antialias: boolean): WebGL2RenderingContext {
  const context = canvas.getContext("webgl2", { antialias, alpha: false });
  if (!context) throw new Error("this browser has no WebGL 2");
  return context;
}

function detectSoftwareRendering(): boolean {
  const context = createContext(new OffscreenCanvas(1, 1), false);
  const extension = context.getExtension("WEBGL_debug_renderer_info");
  const name = context.getParameter(extension?.UNMASKED_RENDERER_WEBGL ?? context.RENDERER) as string;
  return /swiftshader|llvmpipe|software|basic render/i.test(name);
}

async function waitForCommands(context: WebGL2RenderingContext): Promise<void> {
  const fence = context.fenceSync(context.SYNC_GPU_COMMANDS_COMPLETE, 0);
  context.flush();
  while (fence && context.clientWaitSync(fence, 0, 0) === context.TIMEOUT_EXPIRED) await new Promise((resolve) => setTimeout(resolve));
  context.deleteSync(fence);
}

export class Renderer {
  readonly scene = new Scene();
  /** With it, edges are antialiased, and moving objects cast shadows. */
  readonly isHighQuality: boolean;
  readonly #renderer: WebGLRenderer;
  readonly #buffer = new OffscreenCanvas(1, 1);
  readonly #canvas: HTMLCanvasElement;
  readonly #isSoftware = detectSoftwareRendering();
  readonly #sky = createSky();
  readonly #isResolutionFixed: boolean;
  #resolutionScale = 1;
  #frameDurations: number[] = [];
  #size = "";

  /** Throws if the browser has no WebGL. */
  constructor(canvas: HTMLCanvasElement) {
    this.#canvas = canvas;
    const quality = new URLSearchParams(location.search).get("quality");
    this.#isResolutionFixed = quality === "high";
    this.isHighQuality = quality ? quality === "high" : !this.#isSoftware;
    this.#renderer = new WebGLRenderer({ canvas: this.#buffer, context: createContext(this.#buffer, this.isHighQuality) });
    Object.assign(this.#renderer.shadowMap, { enabled: true, autoUpdate: false });
    const { shadow } = sun;
    sun.castShadow = true;
    Object.assign(shadow.camera, { left: -SHADOW_RADIUS, right: SHADOW_RADIUS, bottom: -SHADOW_RADIUS, top: SHADOW_RADIUS });
    shadow.camera.up.set(0, 0, 1);
    shadow.mapSize.setScalar(this.isHighQuality ? 4096 : 2048);
    this.#renderer.setClearColor(HORIZON_COLOR);
    this.scene.add(sun, sun.target, this.#sky);
  }

  /** Centers the shadows on `focus`. Returns whether the next frame draws them again. */
  prepareShadows(focus: Vector3, hasSceneryChanged: boolean): boolean {
    const center = sun.target.position;
    const isStale = hasSceneryChanged || center.distanceTo(focus) > 1.5 * SHADOW_GRID_SPACING;
    if (isStale) {
      center.copy(focus).divideScalar(SHADOW_GRID_SPACING).round().multiplyScalar(SHADOW_GRID_SPACING);
      sun.position.addVectors(center, SUN_OFFSET);
    }
    return (this.#renderer.shadowMap.needsUpdate = isStale || this.isHighQuality);
  }

  /** `frameDuration` is the time since the last call, in ms. Resolves when the canvas has the frame. */
  async drawFrame(camera: Camera, frameDuration: number): Promise<void> {
    if (!this.#isResolutionFixed) this.#adaptResolution(frameDuration);
    const size = [innerWidth, innerHeight, this.#resolutionScale * (this.isHighQuality ? devicePixelRatio : 1)] as const;
    if (size.join() !== this.#size) this.#renderer.setDrawingBufferSize(...size);
    this.#size = size.join();
    this.#sky.position.copy(camera.position);
    this.#renderer.render(this.scene, camera);
    // Taking an unfinished image would block the client and the physics for the whole frame.
    if (this.#isSoftware) await waitForCommands(this.#renderer.getContext() as WebGL2RenderingContext);
    const { width, height } = this.#buffer;
    if (this.#canvas.width !== width || this.#canvas.height !== height) Object.assign(this.#canvas, { width, height });
    this.#canvas.getContext("bitmaprenderer")?.transferFromImageBitmap(this.#buffer.transferToImageBitmap());
  }

  #adaptResolution(frameDuration: number): void {
    if (this.#frameDurations.push(frameDuration) < ADAPTATION_FRAME_COUNT) return;
    const median = this.#frameDurations.sort((first, second) => first - second)[ADAPTATION_FRAME_COUNT >> 1] ?? 0;
    const factor = median > SLOW_FRAME_MS ? 0.8 : median < FAST_FRAME_MS ? 1.1 : 1;
    this.#resolutionScale = MathUtils.clamp(this.#resolutionScale * factor, MIN_RESOLUTION_SCALE, 1);
    this.#frameDurations = [];
  }
}
