// Status 413 has a plain text body, although docs/reference/http-api.md says that its `error` names the cause. --control sends a
// body below the limit of 65,536 bytes, which gets status 400.
import { Cluster, IS_CONTROL, expectEqual, requireCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const token = await requireCommand("staff", "add", "sam", cluster.directory, "--role", "moderator");
const body = JSON.stringify({ text: "x".repeat(IS_CONTROL ? 60_000 : 70_000) });
const response = await fetch(`http://${cluster.consoleAddress}/api/announce`, { method: "POST", body, headers: { Authorization: `Bearer ${token}` } });
expectEqual(`the Content-Type of status ${response.status}`, response.headers.get("Content-Type"), "application/json");
