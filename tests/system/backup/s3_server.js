// Garage or MinIO on loopback, with one bucket and an access key of its own, behind a proxy that injects faults.
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import os from "node:os";
import { promisify } from "node:util";
import { allocateAddress, waitUntil } from "../reproductions/harness/index.js";

const runProgram = promisify(execFile);
const REGION = "test-region";

export class S3Server {
  directory = fs.mkdtempSync(`${os.tmpdir()}/nimbara-s3-`);
  address = allocateAddress();
  proxyAddress = allocateAddress();
  accessKeyId = `GK${randomBytes(12).toString("hex")}`;
  secretAccessKey = randomBytes(32).toString("hex");
  // `handleRequest(request, response)` returns true if it has taken the request from the proxy.
  handleRequest = () => false;
  #child;

  // Also gives the access key to the commands that this process starts.
  static async start(kind) {
    const server = new S3Server();
    process.on("exit", () => {
      server.#child?.kill("SIGKILL");
      fs.rmSync(server.directory, { recursive: true, force: true, maxRetries: 20 });
    });
    await { garage: () => server.#startGarage(), minio: () => server.#startMinio() }[kind]();
    await waitUntil("the bucket exists", () => server.#sendRequest("PUT", "").catch(() => false));
    await server.#startProxy();
    Object.assign(process.env, { AWS_ACCESS_KEY_ID: server.accessKeyId, AWS_SECRET_ACCESS_KEY: server.secretAccessKey });
    return server;
  }

  get options() {
    return ["--endpoint", `http://${this.proxyAddress}`, "--region", REGION];
  }

  // Returns the keys of up to 1,000 objects, in order.
  async listKeys(prefix) {
    const listing = await this.#sendRequest("GET", `?list-type=2&prefix=${encodeURIComponent(prefix)}`);
    return [...listing.toString().matchAll(/<Key>([^<]*)</g)].map((match) => match[1]);
  }

  fetchObject(key) {
    return this.#sendRequest("GET", `/${key}`);
  }

  putObject(key, bytes) {
    fs.writeFileSync(`${this.directory}/upload`, bytes);
    return this.#sendRequest("PUT", `/${key}`, "--data-binary", `@${this.directory}/upload`, "--header", "Content-Type: application/octet-stream");
  }

  deleteObject(key) {
    return this.#sendRequest("DELETE", `/${key}`);
  }

  async #sendRequest(method, suffix, ...options) {
    const { stdout } = await runProgram("curl", ["--silent", "--show-error", "--fail", "--noproxy", "*", "--request", method,
      "--aws-sigv4", `aws:amz:${REGION}:s3`, "--user", `${this.accessKeyId}:${this.secretAccessKey}`,
      "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", ...options, `http://${this.address}/backups${suffix}`], { encoding: "buffer", maxBuffer: 1 << 28 });
    return stdout;
  }

  #spawnServer(program, commandLine, variables) {
    const log = fs.openSync(`${this.directory}/log`, "a");
    this.#child = spawn(program, commandLine, { cwd: this.directory, stdio: ["ignore", log, log], env: { PATH: process.env.PATH, HOME: this.directory, ...variables } });
    this.#child.unref();
    fs.closeSync(log);
  }

  async #startGarage() {
    const rpcAddress = allocateAddress();
    fs.writeFileSync(`${this.directory}/garage.toml`, `metadata_dir = "metadata"\ndata_dir = "data"\ndb_engine = "sqlite"
replication_factor = 1\nrpc_bind_addr = "${rpcAddress}"\nrpc_public_addr = "${rpcAddress}"\nrpc_secret = "${randomBytes(32).toString("hex")}"
[s3_api]\ns3_region = "${REGION}"\napi_bind_addr = "${this.address}"\n`);
    this.#spawnServer("garage", ["--config", "garage.toml", "server"]);
    const runGarage = (...commandLine) => runProgram("garage", ["--config", "garage.toml", ...commandLine], { cwd: this.directory });
    await waitUntil("Garage answers", () => runGarage("status").catch(() => false));
    await runGarage("layout", "assign", "--zone", "test", "--capacity", "100G", (await runGarage("node", "id", "--quiet")).stdout.slice(0, 16));
    await runGarage("layout", "apply", "--version", "1");
    await runGarage("key", "import", "--yes", "-n", "test", this.accessKeyId, this.secretAccessKey);
    await runGarage("key", "allow", "--create-bucket", "test");
  }

  #startMinio() {
    this.#spawnServer("minio", ["server", "--certs-dir", "certificates", "--address", this.address, "data"], {
      MINIO_ROOT_USER: this.accessKeyId, MINIO_ROOT_PASSWORD: this.secretAccessKey, MINIO_SITE_REGION: REGION,
      MINIO_UPDATE: "off", MINIO_BROWSER: "off", MINIO_CALLHOME_ENABLE: "off",
    });
  }

  // The Host header stays, so the signature does too. With `byteCount`, both connections close within the request's body.
  forwardRequest(request, response, byteCount = Infinity) {
    const [host, port] = this.address.split(":");
    const upstream = http.request({ host, port, method: request.method, path: request.url, headers: request.headers, agent: false }, (reply) =>
      reply.on("error", () => response.destroy()).pipe(response.writeHead(reply.statusCode, reply.headers)));
    upstream.on("error", () => response.destroy());
    request.on("error", () => upstream.destroy());
    if (byteCount === Infinity) return request.pipe(upstream);
    let remainingByteCount = byteCount;
    request.on("data", (chunk) => {
      if (remainingByteCount <= 0) return;
      const isLast = chunk.length >= remainingByteCount;
      upstream.write(chunk.subarray(0, remainingByteCount), () => isLast && upstream.destroy(new Error("cut")));
      remainingByteCount -= chunk.length;
    });
  }

  async #startProxy() {
    const proxy = http.createServer({ requestTimeout: 0 }, (request, response) => {
      assert.equal(request.headers.host, this.proxyAddress);
      if (!this.handleRequest(request, response)) this.forwardRequest(request, response);
    });
    const [host, port] = this.proxyAddress.split(":");
    await once(proxy.listen(port, host), "listening");
    proxy.unref();
  }
}
