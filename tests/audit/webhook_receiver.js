// Receives the console's webhook on loopback, and refuses some requests so that they are repeated.
import { createHmac, randomBytes } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import path from "node:path";
import { text } from "node:stream/consumers";

const REFUSAL_INTERVAL = 50;

export class WebhookReceiver {
  // The contents of the accepted requests, in order: { isSigned, entries }, each entry as { id, sequence }.
  deliveries = [];
  #secret = randomBytes(32).toString("hex");
  #requestCount = 0;
  // A killed console leaves a request incomplete.
  #server = http.createServer((request, response) =>
    text(request).then(
      (body) => this.#handleRequest(request, body, response),
      () => {},
    ),
  );

  // Adds the webhook to the cluster.toml of `cityDirectory`.
  async start(cityDirectory) {
    await once(this.#server.listen(0, "127.0.0.1").unref(), "listening");
    fs.writeFileSync(path.join(cityDirectory, "webhook.secret"), this.#secret);
    const url = `http://127.0.0.1:${this.#server.address().port}/`;
    fs.appendFileSync(
      path.join(cityDirectory, "cluster.toml"),
      `\n[[webhooks]]\nname = "audit"\nurl = "${url}"\nsecret_file = "webhook.secret"\nevents = ["*"]\nincludes_private_text = true\n`,
    );
  }

  get lastSequence() {
    return this.deliveries.at(-1)?.entries.at(-1).sequence;
  }

  #handleRequest({ headers }, body, response) {
    if (++this.#requestCount % REFUSAL_INTERVAL === 0) {
      response.writeHead(503).end();
      return;
    }
    const [, time, digest] = /^t=(\d+),v1=(\w+)$/.exec(headers["nimbara-signature"]) ?? [];
    this.deliveries.push({
      isSigned:
        digest === createHmac("sha256", this.#secret).update(`${time}.${body}`).digest("hex"),
      entries: JSON.parse(body).events.map(({ id, sequence }) => ({ id, sequence })),
    });
    response.end();
  }
}
