// On an HTTPS page, a ws:// gateway makes the TypeScript client throw the browser's SecurityError, from its
// constructor or from a later dial. --control lists only the loopback gateway, which browsers exempt.
import { once } from "node:events";
import fs from "node:fs";
import https from "node:https";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";
import { Cluster, IS_CONTROL, expectEqual, pollCondition } from "../harness/index.js";
import { createPage } from "../harness/pages.js";

const cluster = await Cluster.start();
const page = await createPage({ ignoreHTTPSErrors: true });
const errors = [];
page.on("pageerror", (error) => errors.push(error.message));
const [cert, key] = ["certificate.crt", "private.key"].map((name) => fs.readFileSync(`${cluster.directory}/credentials/gateway/${name}`));
const server = https.createServer({ cert, key }, (_, response) => response.setHeader("Content-Type", "text/html").end("<title>Game</title>"));
await once(server.listen(0, "127.0.0.1"), "listening");
await page.goto(`https://127.0.0.1:${server.address().port}/`);
const entryPoint = fileURLToPath(new URL("../../../sdk/typescript/dist/index.js", import.meta.url));
await page.addScriptTag({ content: buildSync({ entryPoints: [entryPoint], bundle: true, globalName: "nimbara", write: false }).outputFiles[0].text });
const options = { gateways: [...cluster.gateways, ...(IS_CONTROL ? [] : ["ws://gateway.invalid:7000"])], token: cluster.makeToken("ada") };
await page.addScriptTag({ content: `var client = new nimbara.Client(${JSON.stringify(options)});` });
if (IS_CONTROL) await page.evaluate(() => globalThis.client.ready);
const hasSecurityError = () => errors.some((message) => message.includes("insecure WebSocket"));
expectEqual("whether the client throws a SecurityError", await pollCondition(hasSecurityError, IS_CONTROL ? 2000 : 20_000), false);
