// The side panel. Text from the cluster enters the page only as text nodes.

import { getSessionColor } from "./colors.js";
import { formatClockRate, getClockRate, isDilated, isFailure, listShards } from "./snapshot.js";

const maxEventCount = 30;
const numberFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function countPlayers(partitions) {
  return partitions.reduce((sum, partition) => sum + partition.player_count, 0);
}

// Counters belong to one replica, so a rate needs two snapshots of the same terms.
function formatRate(counterName, snapshot, baseline) {
  const formatTerms = ({ status }) => listShards(status).map(({ term }) => term).join();
  if (baseline === snapshot || formatTerms(baseline) !== formatTerms(snapshot)) return "–";
  const increase = snapshot.status[counterName] - baseline.status[counterName];
  return numberFormat.format((increase * 1000) / (snapshot.time - baseline.time));
}

function createTotals(snapshot, baseline) {
  return Object.entries({
    Objects: numberFormat.format(snapshot.status.object_count),
    Players: numberFormat.format(countPlayers(snapshot.status.partitions)),
    "Saved changes/s": formatRate("state_change_count", snapshot, baseline),
    "Handoffs/s": formatRate("handoff_count", snapshot, baseline),
  }).map(([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", value)));
}

function describeReplica(replica, status) {
  const shard = listShards(status)[replica.shard];
  if (replica.is_leader) return ["good", `leader, term ${shard.term}`];
  if (!replica.is_voter) return ["warning", "non-voter"];
  if (replica.is_unresponsive) return ["warning", "unresponsive"];
  if (replica.is_sync_stalled) return ["warning", "disk-stalled"];
  if (!replica.is_verified) return ["warning", "unverified"];
  const lag = shard.applied_index - replica.match_index;
  return lag > 200 ? ["warning", `${numberFormat.format(lag)} behind`] : ["muted", "follower"];
}

function createReplicaRow(replica, status) {
  return createElement("tr", "",
    createElement("td", "", replica.address),
    createElement("td", ...describeReplica(replica, status)));
}

function describeClock(node, partitions) {
  if (node.is_closed) return ["failure", "closed"];
  if (node.is_draining) return ["warning", "draining"];
  const rates = partitions.map(getClockRate).filter((rate) => rate !== null);
  if (rates.length === 0) return ["muted", "idle"];
  const lowestRate = Math.min(...rates);
  return [isDilated(lowestRate) ? "warning" : "good", formatClockRate(lowestRate)];
}

function createNodeRow(node, status) {
  const partitions = status.partitions.filter(({ partition }) => partition.session === node.session);
  const swatch = createElement("i", "");
  swatch.style.background = getSessionColor(node.session);
  return createElement("tr", "",
    createElement("td", "", swatch, node.node_name || `session ${node.session}`),
    createElement("td", "", numberFormat.format(node.object_count)),
    createElement("td", "", numberFormat.format(countPlayers(partitions))),
    createElement("td", ...describeClock(node, partitions)));
}

function createEventItem(event) {
  return createElement("li", "",
    createElement("time", "", new Date(event.wall_time_us / 1000).toLocaleTimeString("en-GB")),
    createElement("b", isFailure(event) ? "failure" : "", event.type),
    event.description);
}

// `baseline` is an earlier snapshot, from which rates are measured.
export function updatePanel(snapshot, baseline) {
  const { status } = snapshot;
  const nodes = status.nodes.toSorted((first, second) =>
    first.node_name.localeCompare(second.node_name, "en", { numeric: true }));
  const sections = {
    totals: createTotals(snapshot, baseline),
    replicas: status.replicas.map((replica) => createReplicaRow(replica, status)),
    nodes: nodes.map((node) => createNodeRow(node, status)),
    events: status.events.slice(-maxEventCount).reverse().map(createEventItem),
  };
  for (const [id, children] of Object.entries(sections)) {
    document.getElementById(id).replaceChildren(...children);
  }
}
