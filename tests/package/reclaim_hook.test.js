// The reclaim hook against a mock of each cloud's metadata service.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const hook = fileURLToPath(new URL("../../packaging/reclaim_hook.sh", import.meta.url));

// `before` and `after` are the answers without and with a notice; null is status 404.
const clouds = {
  aws: {
    path: "/latest/meta-data/spot/instance-action",
    header: ["x-aws-ec2-metadata-token", "session-token"],
    before: null,
    after: '{"action": "terminate"}',
  },
  azure: {
    path: "/metadata/scheduledevents?api-version=2020-07-01",
    header: ["metadata", "true"],
    before: JSON.stringify({
      Events: [
        { EventType: "Freeze", Resources: ["pool_1"] },
        { EventType: "Preempt", Resources: ["pool_10"] },
      ],
    }),
    after: JSON.stringify({ Events: [{ EventType: "Preempt", Resources: ["pool_10", "Pool_1"] }] }),
  },
  gcp: {
    path: "/computeMetadata/v1/instance/preempted",
    header: ["metadata-flavor", "Google"],
    before: "FALSE",
    after: "TRUE",
  },
};

for (const [name, cloud] of Object.entries(clouds)) {
  test(`runs the command only after the notice of ${name}`, async (context) => {
    let pollCount = 0;
    const server = createServer((request, response) => {
      let body = null;
      if (request.method === "PUT" && request.url === "/latest/api/token") {
        body = "session-token";
      } else if (request.url.startsWith("/metadata/instance/compute/name?")) {
        body = "pool_1";
      } else if (request.url === cloud.path && request.headers[cloud.header[0]] === cloud.header[1]) {
        body = ++pollCount < 2 ? cloud.before : cloud.after;
      }
      response.writeHead(body === null ? 404 : 200).end(body ?? "");
    });
    context.after(() => server.close());
    await once(server.listen(0, "127.0.0.1"), "listening");

    const { stdout } = await promisify(execFile)(hook, [name, "echo", "two  words"], {
      env: { ...process.env, NIMBARA_METADATA_URL: `http://127.0.0.1:${server.address().port}` },
    });

    assert.equal(stdout, "two  words\n");
    assert.equal(pollCount, 2);
  });
}
