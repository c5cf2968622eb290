// Drives a car on the play page with key events, by the position that the page displays.

// Runs in the page, because a round trip per key would be too slow to steer. Each waypoint is
// [x, y, z, speed in m/s]. Throws if one is not reached in `timeoutMs`, or is at another height.
export async function driveAlongWaypoints({ waypoints, timeoutMs }) {
  const { document, KeyboardEvent } = globalThis;
  const setKey = (code, isHeld) => document.body.dispatchEvent(new KeyboardEvent(isHeld ? "keydown" : "keyup", { code, bubbles: true }));
  const readPose = () => document.getElementById("position").title.match(/-?[\d.]+/g).map(Number);
  let previous = { pose: readPose(), time: performance.now() };
  try {
    for (const [targetX, targetY, targetZ, targetSpeed] of waypoints) {
      const deadline = performance.now() + timeoutMs;
      for (let distance = Infinity; distance > 2.5; ) {
        await new Promise(globalThis.requestAnimationFrame);
        const [pose, time] = [readPose(), performance.now()];
        const [x, y, z, headingDegrees] = pose;
        if (time > deadline) throw new Error(`the car is at ${pose}, not at ${[targetX, targetY, targetZ]}`);
        const speed = (1000 * Math.hypot(x - previous.pose[0], y - previous.pose[1])) / (time - previous.time);
        const turnDegrees = (((Math.atan2(targetY - y, targetX - x) * 180) / Math.PI - headingDegrees + 540) % 360) - 180;
        setKey("KeyA", turnDegrees > 3);
        setKey("KeyD", turnDegrees < -3);
        setKey("KeyW", speed < targetSpeed);
        setKey("KeyS", speed > targetSpeed + 2);
        previous = { pose, time };
        distance = Math.hypot(targetX - x, targetY - y, targetZ - z);
      }
    }
  } finally {
    for (const code of ["KeyW", "KeyA", "KeyS", "KeyD"]) setKey(code, false);
  }
}
