// Self-signed certificates of wss:// and https:// servers.
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import tls from "node:tls";

// Writes the default certificate of `role`. With a negative `dayCount` it has expired.
export function writeCertificate(group, role, commonName, dayCount = 30) {
  const directory = `${group.directory}/credentials/${role}/tls`;
  fs.mkdirSync(directory, { recursive: true });
  const options = { cwd: directory, stdio: "pipe" };
  const request = execFileSync("openssl", ["req", "-new", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
    "-subj", `/CN=${commonName}`, "-keyout", "privkey.pem"], options);
  execFileSync("openssl", ["x509", "-req", "-signkey", "privkey.pem", "-days", dayCount, "-out", "fullchain.pem"], { ...options, input: request });
}

// `address` is HOST:PORT.
export async function fetchCertificate(address) {
  const [host, port] = address.split(":");
  const socket = tls.connect({ host, port, rejectUnauthorized: false });
  await once(socket, "secureConnect");
  const certificate = socket.getPeerCertificate();
  socket.destroy();
  return { commonName: certificate.subject.CN, expiryTimeS: Date.parse(certificate.valid_to) / 1000 };
}
