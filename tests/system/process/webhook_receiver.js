// A mock webhook receiver on loopback. It appends each accepted event to a file as one JSON line.
// Usage: node webhook_receiver.js PORT SECRET OUTPUT_FILE [CERTIFICATE_FILE KEY_FILE]
import { createHmac } from "node:crypto";
import { readFileSync, renameSync, writeFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";

const [port, secret, outputFile, certificateFile, keyFile] = process.argv.slice(2);
let requestCount = 0;

function hasValidSignature(header, body) {
  const [, time, digest] = /^t=(\d+),v1=([0-9a-f]{64})$/.exec(header) ?? [];
  return digest === createHmac("sha256", secret).update(`${time}.${body}`).digest("hex");
}

// The test kills the receiver at any time, and SIGKILL can interrupt an append in the middle of a line.
function appendAtomically(text) {
  writeFileSync(`${outputFile}.new`, readFileSync(outputFile, { encoding: "utf8", flag: "a+" }) + text);
  renameSync(`${outputFile}.new`, outputFile);
}

// Among every five requests it refuses one, and stores one without acknowledging it.
async function handleRequest(request, response) {
  let body = "";
  for await (const text of request.setEncoding("utf8")) body += text;
  requestCount += 1;
  if (!hasValidSignature(request.headers["nimbara-signature"], body)) {
    response.writeHead(401).end();
  } else if (requestCount % 5 === 1) {
    response.writeHead(503).end();
  } else {
    const lines = JSON.parse(body).events.map((event) => `${JSON.stringify(event)}\n`);
    appendAtomically(lines.join(""));
    if (requestCount % 5 === 3) request.socket.destroy();
    else response.writeHead(204).end();
  }
}

const server = certificateFile
  ? https.createServer({ cert: readFileSync(certificateFile), key: readFileSync(keyFile) })
  : http.createServer();
server.on("request", (request, response) => {
  handleRequest(request, response).catch(() => request.socket.destroy());
});
server.listen(Number(port), "127.0.0.1", () => console.log("listening"));
