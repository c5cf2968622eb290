// The health of the shards, replicas, nodes, gateways, history, webhooks and backup.

import { fetchStatus, pollServer } from "./api.js";
import { bindContent, createBadge, createCard, createElement, createTable, setChildren } from "./dom.js";
import { createGapWarning } from "./entries.js";
import { createTime, formatNumber } from "./format.js";
import { createOperationButton } from "./operations.js";

function createStateBadge(state) {
  return createBadge(state, { leader: "good", running: "good", follower: "muted" }[state] ?? "warning");
}

function createNodeTable(shards) {
  const nodes = shards.flatMap(({ shard, nodes }) => nodes.map((node) => ({ shard, ...node })))
    .sort((first, second) => first.name.localeCompare(second.name, "en", { numeric: true }));
  return createTable(["Node", "Shard", "State", "Objects", "Players", "Clock", ""], nodes.map((node) => [
    node.name,
    node.shard,
    createStateBadge(node.state),
    formatNumber(node.object_count),
    formatNumber(node.player_count),
    `${Math.round(node.clock_rate * 100)}%`,
    createOperationButton("Drain", "drain", { subject: node.name, fixed: { node: node.name } }),
  ]), "No node is attached.");
}

function createReplicaTable(shards) {
  return createTable(["Replica", "Shard", "State"], shards.flatMap(({ shard, has_leader, replicas }) => has_leader
    ? replicas.map(({ address, state }) => [address, shard, createStateBadge(state)])
    : [["", shard, createBadge("no leader", "failure")]]));
}

function createGatewayTable(gateways) {
  return createTable(["Gateway", "State", "Sessions"], gateways.map(({ address, state, session_count }) =>
    [address, createStateBadge(state), session_count]), "The console knows no gateway.");
}

function createHistoryTables({ shards, gaps, webhooks, role, primary }) {
  const idleBadge = role !== "primary" && createBadge(role, "muted");
  return [
    primary && createElement("p", `This console is a standby. Operations and webhooks run on ${primary}.`),
    createGapWarning(gaps),
    createTable(["Shard", "Recorded until"], shards.map(({ shard, recorded_until }) => [shard, createTime(recorded_until)]), "Nothing is recorded."),
    createTable(["Webhook", "Delivered until", "State"], webhooks.map(({ name, delivered_sequence, error }) =>
      [name, `entry ${delivered_sequence}`, error ? createElement("span.failure", error) : idleBadge || createBadge("delivering", "good")]), "No webhook is configured."),
  ];
}

/**
 * @param {{failed_nodes?: {name: string}[], operation_gaps?: {id: number}[]}} status
 * @returns {(HTMLElement | false)[]}
 */
function createProblemButtons({ failed_nodes = [], operation_gaps = [] }) {
  return [
    ...failed_nodes.map(({ name }) => createOperationButton(`Dismiss ${name}`, "dismiss", { fixed: { node: name } })),
    ...operation_gaps.map(({ id }) => createOperationButton(`Acknowledge gap ${id}`, "acknowledge", { fixed: { gap: id } })),
  ];
}

// Returns the status.
export async function updateHealthIndicator() {
  const status = await fetchStatus();
  const className = status.isUnknown ? "failure" : status.problems.length > 0 ? "warning" : "good";
  Object.assign(document.getElementById("health-indicator"), { className, title: status.problems.join("\n") });
  return status;
}

export function showHealthPage(main, _values, signal) {
  const [problems, buttons, nodes, replicas, gateways, history, backup] = Array.from({ length: 7 }, () => createElement("div"));
  const cards = [
    createCard("Simulation nodes", nodes),
    createElement("div.columns", createCard("Log replicas", replicas), createCard("Gateways", gateways), createCard("History and webhooks", history)),
    createCard("Backup", backup),
  ];
  setChildren(main, createElement("div.page", createElement("div.heading", createElement("h1", "Health"), problems, buttons), cards));
  const showButtons = bindContent(buttons, createProblemButtons);
  const showProblems = bindContent(problems, (texts) =>
    texts.length > 0 ? texts.map((text) => createElement("p.warning", text)) : createElement("p.good", "Everything is running."));
  const showNodes = bindContent(nodes, createNodeTable);
  const showReplicas = bindContent(replicas, createReplicaTable);
  const showGateways = bindContent(gateways, createGatewayTable);
  const showHistory = bindContent(history, createHistoryTables);
  const showBackup = bindContent(backup, (text) => createElement("p", text));
  pollServer(signal, 2000, async () => {
    const status = await updateHealthIndicator();
    showProblems(status.problems);
    showButtons({ failed_nodes: status.failed_nodes, operation_gaps: status.operation_gaps });
    for (const card of cards) card.hidden = status.isUnknown === true;
    if (status.isUnknown) return;
    showGateways(status.gateways);
    showNodes(status.shards);
    showReplicas(status.shards);
    showHistory({ ...status.history, ...status.console });
    showBackup(status.shards[0]?.backup?.description ?? "unknown, because shard 0 has no leader");
  });
}
