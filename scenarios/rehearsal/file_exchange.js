// Moves a rehearsal's files between its machines. Each machine keeps what it receives in one directory.
import { createHash, randomUUID, timingSafeEqual } from "node:crypto";
import { EventEmitter, once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import path from "node:path";
import { pipeline } from "node:stream/promises";
import { setTimeout } from "node:timers/promises";

import { stampResponse } from "./clock.js";

const retryIntervalMs = 200;
const pollIntervalMs = 50;
// A request for a missing file is answered when the file is uploaded, or after this time.
const maxRequestWaitMs = 20_000;

// Returns whether `file` exists within timeoutMs.
export async function waitForLocalFile(file, timeoutMs = Infinity) {
  const deadlineMs = Date.now() + timeoutMs;
  while (!fs.existsSync(file)) {
    if (Date.now() > deadlineMs) return false;
    await setTimeout(pollIntervalMs);
  }
  return true;
}

// The file appears only when it is complete.
export function writeCompleteFile(file, text) {
  fs.writeFileSync(`${file}.partial`, text);
  fs.renameSync(`${file}.partial`, file);
}

function hashText(text) {
  return createHash("sha256").update(text).digest();
}

// Likewise. Several transfers of one file may overlap.
async function saveStream(stream, file) {
  const partialFile = `${file}.${randomUUID()}.partial`;
  await pipeline(stream, fs.createWriteStream(partialFile));
  fs.renameSync(partialFile, file);
}

// Serves GET, HEAD and PUT of the files in `directory` to clients that have `secret`.
export async function serveFiles({ host, port, secret }, directory) {
  fs.mkdirSync(directory, { recursive: true });
  // Hundreds of requests wait during the load, so they must not poll.
  const uploads = new EventEmitter().setMaxListeners(0);
  async function waitForUpload(file) {
    if (!fs.existsSync(file)) {
      await once(uploads, file, { signal: AbortSignal.timeout(maxRequestWaitMs) }).catch(() => {});
    }
    return fs.existsSync(file);
  }
  async function handleRequest(request, response) {
    stampResponse(response);
    const file = path.join(directory, request.url);
    if (!timingSafeEqual(hashText(request.headers.authorization ?? ""), hashText(secret))) {
      response.writeHead(403).end();
    } else if (!/^\/\w[\w.-]*$/.test(request.url)) {
      response.writeHead(400).end();
    } else if (request.method === "PUT") {
      await saveStream(request, file);
      uploads.emit(file);
      response.end();
    } else if (await waitForUpload(file)) {
      await pipeline(request.method === "GET" ? fs.createReadStream(file) : [], response);
    } else {
      response.writeHead(404).end();
    }
  }
  const server = http.createServer({ requestTimeout: 0 }, (request, response) => {
    handleRequest(request, response).catch((error) => {
      console.error(`the transfer of ${request.url} failed: ${error.message}`);
      response.destroy();
    });
  });
  await once(server.listen(port, host), "listening");
}

// The methods retry until the server is reachable and has the file, for at most timeoutS.
export class FileExchange {
  #server;
  #directory;
  #timeoutS;

  constructor(server, directory, timeoutS) {
    this.#server = server;
    this.#directory = directory;
    this.#timeoutS = timeoutS;
  }

  uploadFile(name) {
    return this.#transferWithRetries("PUT", name);
  }

  downloadFile(name) {
    return this.#transferWithRetries("GET", name);
  }

  async fetchText(name) {
    await this.downloadFile(name);
    return fs.readFileSync(path.join(this.#directory, name), "utf8");
  }

  waitForFile(name) {
    return this.#transferWithRetries("HEAD", name);
  }

  // Returns the status code.
  async #transferFile(method, name) {
    const { host, port, secret } = this.#server;
    const file = path.join(this.#directory, name);
    const headers = { authorization: secret };
    const request = http.request({ host, port, method, path: `/${name}`, headers, agent: false });
    const [[response]] = await Promise.all([
      once(request, "response"),
      pipeline(method === "PUT" ? fs.createReadStream(file) : [], request),
    ]);
    if (method === "GET" && response.statusCode === 200) await saveStream(response, file);
    return response.resume().statusCode;
  }

  async #transferWithRetries(method, name) {
    const deadlineMs = Date.now() + this.#timeoutS * 1000;
    for (;;) {
      const outcome = await this.#transferFile(method, name).catch((error) => error.message);
      if (outcome === 200) return;
      if (outcome === 403) throw new Error(`${this.#server.host} has another NIMBARA_REHEARSAL_SECRET`);
      if (Date.now() > deadlineMs) {
        throw new Error(`${method} ${name} exceeded --timeout-s ${this.#timeoutS}: ${outcome}`);
      }
      await setTimeout(retryIntervalMs);
    }
  }
}
