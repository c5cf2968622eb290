// Usage: node bench/typescript/display_lag.js [CLIENT_MODULE]
// Three cars circle an observer at 30 m/s, one in each tier of its view. Prints the distance between
// each driver's own pose and the one that the observer displays at the same time.
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { LocalCity, waitUntil } from "../../tests/system/typescript/local_city.js";

const { Client, getDistance } = await import(process.argv[2] ?? "@nimbara/client");
const RADII = [25, 70, 200];
const CENTER = 300;
const SPEED = 30;
const FRAME_INTERVAL_MS = 20;
const WARM_UP_MS = 2000;
const DURATION_MS = 10_000;

const city = new LocalCity();
const cars = RADII.map((radius) => `car_${radius} = { type = "car", position_m = [${CENTER + radius}, ${CENTER}] }`);
fs.writeFileSync(
  `${city.directory}/world.toml`,
  `bounds_m = [0, 0, 600, 600]
spawn_points = [{ position_m = [${CENTER}, ${CENTER}] }]
types.car.kind = "vehicle"
[placements]
${cars.join("\n")}
`,
);
const connectClient = async (account) =>
  Client.connect({ gateways: city.gateways, token: await city.createToken(account, "--privileged") });

async function measureLag(observer, radius) {
  const driver = await connectClient(`driver${radius}`);
  const start = { x: CENTER + radius, y: CENTER, z: 0 };
  const car = await waitUntil("the car is in view", () =>
    [...observer.objects.values()].find((object) => object.kind === "player_vehicle" && getDistance(object, start) < 1),
  );
  await driver.actions.teleport(start);
  await driver.actions.mount(car);
  const distances = [];
  const startTime = performance.now();
  for (let elapsed = 0; elapsed < DURATION_MS; elapsed = performance.now() - startTime) {
    const angle = (SPEED * elapsed) / 1000 / radius;
    const pose = { x: CENTER + radius * Math.cos(angle), y: CENTER + radius * Math.sin(angle), z: 0 };
    driver.reportPose({ ...pose, heading: angle + Math.PI / 2 });
    if (elapsed > WARM_UP_MS) distances.push(getDistance(pose, observer.getPose(car)));
    await sleep(FRAME_INTERVAL_MS);
  }
  driver.abortSession();
  distances.sort((first, second) => first - second);
  const [median, p99] = [0.5, 0.99].map((fraction) => distances[Math.floor(fraction * distances.length)].toFixed(1));
  return `${radius} m away: p50 ${median} m, p99 ${p99} m`;
}

try {
  await city.start({ initOptions: ["--simulation-node-count", "1"] });
  const observer = await connectClient("observer");
  console.log((await Promise.all(RADII.map((radius) => measureLag(observer, radius)))).join("\n"));
  observer.abortSession();
} finally {
  await city.stop();
}
