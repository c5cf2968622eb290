// Under a sloped ceiling, the play page's body is pushed sideways as it jumps, so that the server reports `too_fast`.
// --control has a level ceiling.
import { BufferGeometry, Float32BufferAttribute } from "three";
import { MeshBVH } from "three-mesh-bvh";
import { IS_CONTROL, expectAtMost } from "../../harness/index.js";
import { importPageModule } from "../../harness/play_page_support.js";

const { Body } = await importPageModule("physics/body.ts");
const [SPEED, STEP_DURATION] = [7.6, 0.017];
const getHeight = (x) => 2.1 + (IS_CONTROL ? 0 : 0.12 * x);
const corners = [[-5, -50], [-5, 50], [50, 0]].flatMap(([x, y]) => [x, y, getHeight(x)]);
const triangles = new MeshBVH(new BufferGeometry().setAttribute("position", new Float32BufferAttribute(corners, 3)));
const solids = { triangles, boxes: [], floorHeight: 0, bounds: { minX: -99, minY: -99, maxX: 99, maxY: 99 } };
let maxSpeed = 0;
for (let heading = 0; heading < 2 * Math.PI; heading += Math.PI / 6) {
  const body = Object.assign(new Body(), { radius: 0.3 });
  body.startJump();
  for (let step = 0; step < 60; ++step) {
    const { x, y } = body.position;
    body.advance(solids, SPEED * Math.cos(heading), SPEED * Math.sin(heading), STEP_DURATION);
    maxSpeed = Math.max(maxSpeed, Math.hypot(body.position.x - x, body.position.y - y) / STEP_DURATION);
  }
}
expectAtMost("the horizontal speed in m/s", maxSpeed, SPEED + 0.001);
