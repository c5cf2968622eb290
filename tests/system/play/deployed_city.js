// A city of separate processes whose two gateways have a public name and a certificate, and a browser that trusts it.
import { execFileSync } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import fs from "node:fs";
import https from "node:https";
import { Cluster } from "../reproductions/harness/cluster.js";
import { launchBrowser, PlayerPage } from "./player_page.js";

const HOST_NAME = "city.test";
export const DESKTOP = { viewport: { width: 1100, height: 700 } };
export const PHONE = { viewport: { width: 390, height: 750 }, hasTouch: true, isMobile: true };

class DeployedCity {
  async start(files, gatewayOptions) {
    const configureProcesses = (cluster) => {
      const directory = `${cluster.directory}/credentials/gateway/tls`;
      fs.mkdirSync(directory);
      execFileSync("openssl", ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=city", "-addext", `subjectAltName=DNS:${HOST_NAME}`,
        "-out", `${directory}/fullchain.pem`, "-keyout", `${directory}/privkey.pem`], { stdio: "ignore" });
      this.certificate = fs.readFileSync(`${directory}/fullchain.pem`);
      this.ports = cluster.gateways.map((address) => new URL(address).port);
      cluster.gateways.forEach((address, index) => cluster.commandLines.set(`gateway-${index}`, [
        "gateway", "--listen", address.replace("ws:", "wss:"), "--threads", 1, ...cluster.getAccessOptions(0, "gateway"),
        "--page-gateways", this.ports.map((port) => `wss://${HOST_NAME}:${port}`), ...gatewayOptions,
      ]));
    };
    this.cluster = await Cluster.start({ files, gatewayCount: 2, nodeCount: 2, configureProcesses });
    this.host = new URL(this.cluster.gateways[0]).hostname;
    this.url = `https://${HOST_NAME}:${this.ports[0]}/`;
    const publicKey = new X509Certificate(this.certificate).publicKey.export({ type: "spki", format: "der" });
    this.browser = await launchBrowser([
      `--host-resolver-rules=MAP ${HOST_NAME} ${this.host}`, "--no-proxy-server",
      `--ignore-certificate-errors-spki-list=${createHash("sha256").update(publicKey).digest("base64")}`,
    ]);
  }

  async openPage(account, pageOptions = DESKTOP, query = "") {
    return new PlayerPage().loadUrl(this.browser, `${this.url}${query}#token=${this.cluster.makeToken(account)}`, pageOptions);
  }

  // Returns { status, headers, body } without decompression.
  requestPath(path, { gatewayIndex = 0, ...options } = {}) {
    return new Promise((resolve, reject) =>
      https.request({ host: this.host, port: this.ports[gatewayIndex], servername: HOST_NAME, ca: this.certificate, agent: false, path, ...options }, (response) =>
        response.toArray().then((parts) => resolve({ status: response.statusCode, headers: response.headers, body: Buffer.concat(parts) }), reject))
        .on("error", reject).end());
  }
}

export async function runInDeployedCity(files, play, gatewayOptions = []) {
  const city = new DeployedCity();
  try {
    await city.start(files, gatewayOptions);
    await play(city);
  } finally {
    await city.browser?.close();
    await city.cluster?.stopAllProcesses();
  }
}
