// `nimbara profile --duration` reports a longest run from before the measured period, so it exceeds the handler's total
// time in that period. In --control no long run precedes the period.
import { Cluster, IS_CONTROL, callAction, expectAtMost, requireCommand, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ script: 'nimbara.define_action("count", function(_, count) for index = 1, count do local _ = {index} end end)' });
const ada = await cluster.connectClient("ada");
if (!IS_CONTROL) await callAction(ada, "count", 100_000);
await sleep(1000);

const output = requireCommand("profile", cluster.directory, "--duration", 3, "--json");
await sleep(1500);
for (let index = 0; index < 5; ++index) await callAction(ada, "count", 1);
const [profile] = JSON.parse(await output);
expectAtMost(`the longest of ${profile.call_count} runs, in ms`, profile.longest_run_ms, profile.time_ms);
