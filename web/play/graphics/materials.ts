// The one shader of every lit surface. It lights vertices, and blends in sRGB: a software renderer
// takes several times as long for a pixel of three.js's own materials.
import { Color, DirectionalLight, DoubleSide, NoColorSpace, ShaderMaterial, type Texture, Vector3 } from "three";
import { VIEW_DISTANCE } from "./follow_camera.js";

export const SUN_OFFSET = new Vector3(-110, -125, 170);
export const HORIZON_COLOR = new Color("#d9e8f2");
/** three.js draws its shadow map. */
export const sun = new DirectionalLight();

export interface SurfaceOptions {
  color?: Color;
  opacity?: number;
  map?: Texture | null;
  /** A pixel with a lower alpha is omitted. */
  alphaTest?: number;
  vertexColors?: boolean;
  /** For a geometry without normals. */
  flatShading?: boolean;
  /** For the geometry of a ModelBatch. */
  isModel?: boolean;
  /** For the geometry of a BakedBatch. A tinted surface is multiplied by its instance's color. */
  baked?: { jointTexture: Texture; firstJoint: number; isSkinned: boolean; isTinted: boolean };
  /** The surface is translucent where it would hide this point. */
  focus?: Vector3;
}

const COMMON_SOURCE = `
uniform vec3 sunDirection;
varying vec4 vColor;
varying vec4 vShadowAndFog;
varying vec3 vShadedLight, vSunlight, vPosition, vNormal;
varying vec2 vUv;

void computeLight(vec3 normal, out vec3 shadedLight, out vec3 sunlight) {
  vec3 ambient = mix(vec3(0.36, 0.33, 0.33), vec3(0.4, 0.46, 0.62), 0.5 + 0.5 * normal.z) + 0.04 * normal.x;
  shadedLight = sqrt(ambient);
  sunlight = sqrt(ambient + vec3(0.98, 0.84, 0.58) * max(0.0, dot(normal, sunDirection))) - shadedLight;
}`;

const VERTEX_SOURCE = `${COMMON_SOURCE}
uniform vec4 baseColor;
uniform mat4 shadowMatrix;
uniform mat3 mapTransform;
#ifdef IS_MODEL
attribute vec3 part;
attribute vec4 palette;
attribute vec2 limbAngles; // The swing of every limb, and the raise of the arms.
#endif
#ifdef IS_BAKED
uniform highp sampler2D jointTexture;
uniform int firstJoint;
attribute mat4 placement;
attribute vec4 animation; // The row, the former row, its weight, and the color as 0xRRGGBB.
#ifdef IS_SKINNED
attribute vec4 skinIndex, skinWeight;
#endif

mat3x4 readJoint(float joint, float row) {
  ivec2 texel = ivec2(3 * (firstJoint + int(joint)), int(row));
  return mat3x4(texelFetch(jointTexture, texel, 0), texelFetch(jointTexture, texel + ivec2(1, 0), 0), texelFetch(jointTexture, texel + ivec2(2, 0), 0));
}

// Returns the first three rows of the vertex's transform, as columns.
mat3x4 readPose(float row) {
#ifdef IS_SKINNED
  mat3x4 pose = skinWeight.x * readJoint(skinIndex.x, row);
  for (int index = 1; index < 4; ++index) {
    if (skinWeight[index] > 0.0) pose += skinWeight[index] * readJoint(skinIndex[index], row);
  }
  return pose;
#else
  return readJoint(0.0, row);
#endif
}
#endif

void main() {
  vec3 localPosition = position, localNormal = normal;
  vColor = baseColor;
#ifdef USE_COLOR
  vColor.rgb *= pow(color.rgb, vec3(0.4545));
#endif
#ifdef IS_MODEL
  if (part.x >= 0.0) vColor.rgb = vec3((ivec3(palette[int(part.x)]) >> ivec3(16, 8, 0)) & 255) / 255.0;
  float raise = part.z > 1.0 ? limbAngles.y : 0.0; // Only an arm has its joint that high.
  float angle = limbAngles.x * part.y * max(0.0, 1.0 - raise) + raise;
  mat2 swing = mat2(cos(angle), sin(angle), -sin(angle), cos(angle));
  localPosition.xz = swing * (position.xz - vec2(0, part.z)) + vec2(0, part.z);
  localNormal.xz = swing * normal.xz;
#endif
  mat4 transform = modelMatrix;
#ifdef IS_BAKED
  mat3x4 pose = readPose(animation.x);
  if (animation.z > 0.0) pose += animation.z * (readPose(animation.y) - pose);
  localPosition = vec4(position, 1) * pose;
  localNormal = vec4(normal, 0) * pose;
  transform = placement;
#ifdef IS_TINTED
  vColor.rgb *= vec3((ivec3(animation.w) >> ivec3(16, 8, 0)) & 255) / 255.0;
#endif
#endif
#ifdef USE_INSTANCING
  transform *= instanceMatrix;
#endif
  vec4 worldPosition = transform * vec4(localPosition, 1);
  vec4 viewPosition = viewMatrix * worldPosition;
  gl_Position = projectionMatrix * viewPosition;
  vPosition = viewPosition.xyz;
  vShadowAndFog = vec4((shadowMatrix * worldPosition).xyz, -viewPosition.z / ${(0.95 * VIEW_DISTANCE).toFixed(1)});
  vUv = (mapTransform * vec3(MAP_COORDINATES, 1)).xy;
  vNormal = normalize(mat3(transform) * localNormal);
  computeLight(vNormal, vShadedLight, vSunlight);
}`;

const FRAGMENT_SOURCE = `${COMMON_SOURCE}
uniform sampler2D map;
uniform sampler2DShadow shadowMap;
uniform vec3 horizonColor, focus;
uniform float alphaTest;

void main() {
  vec4 color = vColor;
#ifdef HAS_MAP
  color *= texture(map, vUv);
#endif
#ifdef HAS_ALPHA_TEST
  if (color.a < alphaTest) discard;
#endif
#ifdef HAS_FOCUS
  bool isInFront = -vPosition.z < distance(cameraPosition, focus) - 1.0 && length(vPosition.xy) < 2.0;
  if (isInFront && (-vPosition.z < 5.0 || mod(gl_FragCoord.x + gl_FragCoord.y, 2.0) < 1.0)) discard;
#endif
#ifdef IS_FLAT
  vec3 shadedLight, sunlight;
  computeLight(normalize(cross(dFdx(vPosition), dFdy(vPosition)) * mat3(viewMatrix)), shadedLight, sunlight);
#elif defined(DOUBLE_SIDED)
  vec3 shadedLight, sunlight;
  computeLight(gl_FrontFacing ? vNormal : -vNormal, shadedLight, sunlight);
#else
  vec3 shadedLight = vShadedLight, sunlight = vSunlight;
#endif
  // A surface that the sun grazes needs a larger bias.
  float exposure = texture(shadowMap, vShadowAndFog.xyz - vec3(0, 0, 0.00016 / (0.02 + sunlight.g)));
  if (any(greaterThan(abs(vShadowAndFog.xy - 0.5), vec2(0.5)))) exposure = 1.0;
  float fog = min(vShadowAndFog.w, 1.0);
  gl_FragColor = vec4(mix(color.rgb * (shadedLight + exposure * sunlight), horizonColor, fog * fog * fog), color.a);
}`;

export function createMaterial(options: SurfaceOptions): ShaderMaterial {
  const { color = new Color(), opacity = 1, map, alphaTest = 0, vertexColors = false, flatShading = false, isModel = false, baked, focus } = options;
  if (map) Object.assign(map, { colorSpace: NoColorSpace }).updateMatrix();
  const coordinateDefines = map?.channel ? { MAP_COORDINATES: `uv${map.channel}`, [`USE_UV${map.channel}`]: true } : { MAP_COORDINATES: "uv" };
  return new ShaderMaterial({
    vertexShader: VERTEX_SOURCE,
    fragmentShader: FRAGMENT_SOURCE,
    vertexColors,
    shadowSide: DoubleSide,
    defines: { ...coordinateDefines, HAS_MAP: !!map, HAS_ALPHA_TEST: alphaTest > 0, HAS_FOCUS: !!focus, IS_FLAT: flatShading, IS_MODEL: isModel, IS_BAKED: !!baked, IS_SKINNED: !!baked?.isSkinned, IS_TINTED: !!baked?.isTinted },
    uniforms: {
      baseColor: { value: [...color.clone().convertLinearToSRGB(), opacity] },
      horizonColor: { value: HORIZON_COLOR.clone().convertLinearToSRGB() },
      sunDirection: { value: SUN_OFFSET.clone().normalize() },
      alphaTest: { value: alphaTest },
      shadowMatrix: { value: sun.shadow.matrix },
      shadowMap: {
        get value() {
          return sun.shadow.map?.depthTexture;
        },
      },
      ...(map && { map: { value: map }, mapTransform: { value: map.matrix } }),
      ...(baked && { jointTexture: { value: baked.jointTexture }, firstJoint: { value: baked.firstJoint } }),
      ...(focus && { focus: { value: focus } }),
    },
  });
}
