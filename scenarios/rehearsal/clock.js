// Compares a machine's wall clock with the coordinator's.
import { once } from "node:events";
import http from "node:http";

const timeHeader = "nimbara-time-us";
const sampleCount = 50;

function getWallTimeUs() {
  return Math.round((performance.timeOrigin + performance.now()) * 1000);
}

export function stampResponse(response) {
  response.setHeader(timeHeader, getWallTimeUs());
}

// Assumes that the coordinator answered at the midpoint of the shortest round trip. Any response has
// the time, so the requests need no secret.
export async function compareClocks({ host, port }) {
  const agent = new http.Agent({ keepAlive: true });
  let best = { errorUs: Infinity };
  for (let index = 0; index < sampleCount; ++index) {
    const startUs = getWallTimeUs();
    const [response] = await once(http.get({ host, port, agent }), "response");
    const errorUs = Math.ceil((getWallTimeUs() - startUs) / 2);
    const referenceUs = Number(response.headers[timeHeader]);
    if (errorUs < best.errorUs) best = { localUs: startUs + errorUs, referenceUs, errorUs };
    await once(response.resume(), "end");
  }
  agent.destroy();
  return best;
}
