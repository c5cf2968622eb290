// The reclaim hook against a mock of each cloud's metadata service.
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { createServer } from "node:http";
import os from "node:os";
import { describe, it, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { sleep, waitUntil } from "../../audit/support.js";

const hook = fileURLToPath(new URL("../../../packaging/reclaim_hook.sh", import.meta.url));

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

// `getResponse` returns a poll's body, null for status 404, or another status as a number.
async function startMetadataMock(cloud, getResponse) {
  const server = createServer(async (request, response) => {
    let body = null;
    if (request.method === "PUT" && request.url === "/latest/api/token") {
      body = "session-token";
    } else if (request.url.startsWith("/metadata/instance/compute/name?")) {
      body = "pool_1";
    } else if (request.url === cloud.path && request.headers[cloud.header[0]] === cloud.header[1]) {
      body = await getResponse();
    }
    if (typeof body === "string") response.end(body);
    else response.writeHead(body ?? 404).end("error page");
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return { server, env: { ...process.env, NIMBARA_METADATA_URL: `http://127.0.0.1:${server.address().port}` } };
}

for (const [name, cloud] of Object.entries(clouds)) {
  test(`runs the command only after the notice of ${name}`, async (context) => {
    let pollCount = 0;
    const { server, env } = await startMetadataMock(cloud, () => (++pollCount < 2 ? cloud.before : cloud.after));
    context.after(() => server.close());

    const { stdout } = await promisify(execFile)(hook, [name, "echo", "two  words"], { env });

    assert.equal(stdout, "two  words\n");
    assert.equal(pollCount, 2);
  });
}

const SYSTEMCTL_MOCK = `#!/bin/sh
if [ "$1" = list-units ]; then echo "nimbara-simulate@1.service loaded active running Node 1"; else echo "$*" >> "$RUNTIME_DIRECTORY/calls"; fi
`;
const [STOP_CALL, START_CALL] = ["stop", "start"].map((verb) => `${verb} --no-block nimbara-simulate@1.service`);
const unit = fs.readFileSync(new URL("../../../packaging/systemd/nimbara-reclaim.service", import.meta.url), "utf8");
const unitArguments = unit.match(/^ExecStart=.*\{NIMBARA_CLOUD\} (.*)$/m)[1].split(" ");

// Runs the unit's command once per element of `runs`, which lists the responses to its polls. Returns the hook's
// log, and the systemctl calls that followed each response.
async function runUnit(cloudName, ...runs) {
  const directory = fs.mkdtempSync(`${os.tmpdir()}/nimbara-reclaim-`);
  fs.writeFileSync(`${directory}/systemctl`, SYSTEMCTL_MOCK, { mode: 0o755 });
  const result = { calls: [], log: "" };
  for (const responses of runs) {
    let pollCount = 0;
    const { server, env } = await startMetadataMock(clouds[cloudName], () => {
      if (pollCount > 0 && pollCount <= responses.length) result.calls.push(fs.readFileSync(`${directory}/calls`, "utf8").trim());
      fs.writeFileSync(`${directory}/calls`, "");
      return responses[Math.min(pollCount++, responses.length - 1)];
    });
    const child = spawn(hook, [cloudName, ...unitArguments], { env: { ...env, PATH: `${directory}:${env.PATH}`, RUNTIME_DIRECTORY: directory } });
    const closing = once(child, "close");
    child.stderr.on("data", (text) => (result.log += text));
    try {
      await waitUntil("the hook has handled every response", () => pollCount > responses.length || child.exitCode !== null);
      assert.equal(child.exitCode, null, result.log);
    } finally {
      child.kill();
      await closing;
      server.close();
    }
  }
  fs.rmSync(directory, { recursive: true });
  return result;
}

function makeAzureEvent(EventType, delayS, fields = {}) {
  const NotBefore = new Date(Date.now() + 1000 * delayS).toUTCString();
  return JSON.stringify({ Events: [{ EventType, Resources: ["pool_1"], NotBefore, DurationInSeconds: -1, ...fields }] });
}

describe("nimbara-reclaim.service", { concurrency: true }, () => {
  const noAzureEvent = JSON.stringify({ Events: [] });

  for (const [name, { before, after }] of Object.entries(clouds)) {
    const noNotice = name === "azure" ? noAzureEvent : before;

    it(`stops the units during each notice of ${name}`, async () => {
      const { calls } = await runUnit(name, [noNotice, after, after, 500, noNotice, after]);
      assert.deepEqual(calls, ["", STOP_CALL, "", "", START_CALL, STOP_CALL]);
    });

    it(`logs a repeated error of ${name} once`, async () => {
      const { calls, log } = await runUnit(name, [403, 403, noNotice]);
      assert.match(log, /^.*HTTP status 403\n.*answers again\n$/);
      assert.deepEqual(calls, ["", "", ""]);
    });
  }

  for (const type of ["Freeze", "Reboot", "Redeploy", "Terminate"]) {
    it(`stops the units from shortly before a ${type} until its end`, async () => {
      const startedEvent = makeAzureEvent(type, 0, { NotBefore: "" });
      const { calls } = await runUnit("azure", [makeAzureEvent(type, 900), makeAzureEvent(type, 20), startedEvent, noAzureEvent]);
      assert.deepEqual(calls, ["", STOP_CALL, "", START_CALL]);
    });
  }

  it("ignores a Freeze without a pause", async () => {
    assert.deepEqual((await runUnit("azure", [makeAzureEvent("Freeze", 0, { DurationInSeconds: 0 })])).calls, [""]);
  });

  it("waits for Azure's slow first response", async () => {
    assert.deepEqual((await runUnit("azure", [sleep(5000).then(() => clouds.azure.after)])).calls, [STOP_CALL]);
  });

  it("logs a malformed response", async () => {
    assert.match((await runUnit("azure", ["<html>"])).log, /cannot read the notices of azure: .*parse error/);
  });

  it("starts the units after a hibernation whose notice remains", async () => {
    const makeNotice = (ageS) => JSON.stringify({ action: "hibernate", time: new Date(Date.now() - 1000 * ageS).toISOString().replace(/\.\d+/, "") });
    assert.deepEqual((await runUnit("aws", [makeNotice(0), makeNotice(3600)])).calls, [STOP_CALL, START_CALL]);
  });

  it("starts the units that it stopped before its own restart", async () => {
    const { calls } = await runUnit("gcp", ["TRUE"], ["FALSE"]);
    assert.deepEqual(calls, [STOP_CALL, START_CALL]);
  });
});
