// The faults. Each function injects one, waits for `durationMs`, and undoes it.
import fs from "node:fs";
import { getTime, sleep, waitUntil } from "./support.js";

const LINK_DELAY_MS = 50;
// A duty cycle of 25%, whose pauses are below every failure timeout.
const THROTTLE_PAUSE_MS = 75;
const THROTTLE_RUN_MS = 25;

function getOtherServers(cluster, server) {
  return cluster.servers.filter((other) => other !== server);
}

function listFollowers(cluster, leader) {
  return cluster.getReplicas(leader.shard).filter((replica) => replica !== leader);
}

// Marks a fault that stalls the objects of `shard`, or of every shard if that is undefined.
function markOutage(record, shard) {
  Object.assign(record, { exceedsSingleFailure: true, shard });
}

function isolateServer(cluster, server, peers = getOtherServers(cluster, server)) {
  cluster.blockTraffic([server], peers);
  cluster.blockTraffic(peers, [server]);
}

async function restartServer({ target, durationMs }, signal, changeDisk) {
  await target.stop(signal);
  changeDisk?.();
  await sleep(durationMs);
  target.start();
}

async function pauseServers(servers, durationMs) {
  for (const server of servers) server.sendSignal("SIGSTOP");
  await sleep(durationMs);
  for (const server of servers) server.sendSignal("SIGCONT");
}

async function healAfterDuration({ cluster, durationMs }) {
  await sleep(durationMs);
  cluster.healPartitions();
}

// Each function runs before the fault, and returns the change of the stopped replica's disk.
const diskChanges = {
  wipe: (cluster, replica) => () => {
    cluster.retireDisk(replica);
    fs.mkdirSync(`${replica.disk}/data`, { recursive: true });
  },
  damage: (cluster, replica) => () => {
    fs.cpSync(cluster.retireDisk(replica), replica.disk, { recursive: true });
    const name = fs.readdirSync(`${replica.disk}/data`).find((file) => file.endsWith(".segment"));
    const file = fs.openSync(`${replica.disk}/data/${name}`, "r+");
    fs.writeSync(file, "damaged frame", 60);
    fs.closeSync(file);
  },
  roll_back: async (cluster, replica) => {
    await replica.stop("SIGKILL");
    await fs.promises.cp(replica.disk, `${replica.disk}.old`, { recursive: true });
    replica.start();
    await sleep(300);
    await cluster.waitUntilHealthy();
    return () => {
      cluster.retireDisk(replica);
      fs.renameSync(`${replica.disk}.old`, replica.disk);
    };
  },
};

// Only the leader and `target` save records. Then `target` loses them and the leader crashes, so
// the two running replicas are a majority that lacks saved records, and must not elect a leader.
async function loseDiskAndLeader({ cluster, target, leader, durationMs, record }, prepareChange) {
  const changeDisk = await prepareChange(cluster, target);
  const laggingReplica = listFollowers(cluster, leader).find((other) => other !== target);
  markOutage(record, leader.shard);
  isolateServer(cluster, laggingReplica);
  await sleep(700);
  await Promise.all([target, leader, laggingReplica].map((server) => server.stop("SIGKILL")));
  changeDisk();
  cluster.healPartitions();
  laggingReplica.start();
  target.start();
  await sleep(Math.min(durationMs, 3000));
  leader.start();
}

const processFaults = {
  kill: (context) => restartServer(context, "SIGKILL"),
  terminate: (context) => restartServer(context, "SIGTERM"),
  pause: ({ target, durationMs }) => pauseServers([target], durationMs),
  partition: (context) => {
    isolateServer(context.cluster, context.target);
    return healAfterDuration(context);
  },
  block_output: (context) => {
    context.cluster.blockTraffic([context.target], context.cluster.servers);
    return healAfterDuration(context);
  },
  block_input: (context) => {
    context.cluster.blockTraffic(context.cluster.servers, [context.target]);
    return healAfterDuration(context);
  },
};

const slowFaults = {
  delay: async ({ cluster, target, durationMs }) => {
    cluster.setLinkDelay(target, LINK_DELAY_MS);
    await sleep(durationMs);
    cluster.setLinkDelay(target, 0);
  },
  throttle: async ({ target, durationMs }) => {
    const endTime = getTime() + durationMs;
    while (getTime() < endTime) {
      await pauseServers([target], THROTTLE_PAUSE_MS);
      await sleep(THROTTLE_RUN_MS);
    }
  },
};

// By "KIND:TARGET".
const faults = {
  "pause_majority:leader": async ({ cluster, leader, durationMs, record }) => {
    markOutage(record, leader.shard);
    const followers = listFollowers(cluster, leader);
    for (const follower of followers) follower.sendSignal("SIGSTOP");
    await sleep(100); // Signal delivery is asynchronous.
    record.majorityStopTime = getTime();
    await sleep(durationMs);
    record.majorityResumeTime = getTime();
    for (const follower of followers) follower.sendSignal("SIGCONT");
  },
  "kill_all:leader": async ({ cluster, durationMs, record }) => {
    markOutage(record);
    record.stopsEveryProcess = true;
    await Promise.all(cluster.servers.map((server) => server.stop("SIGKILL")));
    await sleep(Math.min(durationMs, 3000));
    for (const server of cluster.servers) server.start();
  },
  "overload:node": async ({ workload, durationMs, record }) => {
    record.overloadedObject = await workload.overloadVenue(durationMs);
  },
};
for (const [kind, inject] of Object.entries(processFaults)) {
  for (const role of ["node", "gateway", "leader", "follower"]) faults[`${kind}:${role}`] = inject;
}
for (const peers of ["replicas", "nodes", "gateways"]) {
  faults[`partition_from_${peers}:leader`] = (context) => {
    isolateServer(context.cluster, context.target, context.cluster[peers]);
    return healAfterDuration(context);
  };
}
for (const [kind, prepareChange] of Object.entries(diskChanges)) {
  faults[`${kind}:leader`] = async (context) =>
    restartServer(context, "SIGKILL", await prepareChange(context.cluster, context.target));
  faults[`${kind}_then_kill_leader:follower`] = (context) =>
    loseDiskAndLeader(context, prepareChange);
}
for (const [kind, inject] of Object.entries(slowFaults)) {
  for (const role of ["node", "gateway", "leader"]) faults[`${kind}:${role}`] = inject;
}

const scriptedWorldFaults = {
  "kill:console": processFaults.kill,
  "pause:console": processFaults.pause,
  "reload:node": ({ workload }) => workload.reloadScripts(),
};

const districtFaults = {
  "kill_shard:leader": async ({ cluster, leader, durationMs, record }) => {
    markOutage(record, leader.shard);
    await Promise.all(
      cluster
        .getReplicas(leader.shard)
        .map((target) => restartServer({ target, durationMs }, "SIGKILL")),
    );
  },
  "pause_shard:leader": ({ cluster, leader, durationMs, record }) => {
    markOutage(record, leader.shard);
    return pauseServers(cluster.getReplicas(leader.shard), durationMs);
  },
  // The shard keeps its nodes and gateways, but no group or message can enter or leave it.
  "partition_from_shards:leader": (context) => {
    const { cluster, leader, record } = context;
    markOutage(record, leader.shard);
    record.isShardRunning = true;
    const peers = cluster.replicas.filter(({ shard }) => shard !== leader.shard);
    for (const replica of cluster.getReplicas(leader.shard)) isolateServer(cluster, replica, peers);
    return healAfterDuration(context);
  },
};

function getFaults({ isScripted, shardCount }) {
  return {
    ...faults,
    ...(isScripted && scriptedWorldFaults),
    ...(shardCount > 1 && districtFaults),
  };
}

export function listFaultNames(cluster) {
  return Object.keys(getFaults(cluster));
}

// A fault of a node without players would need no failover.
function listNodesWithPlayers(cluster, statuses) {
  const names = statuses.flatMap(({ nodes, partitions = [] }) =>
    nodes
      .filter(({ session }) => partitions.some(({ partition, player_count }) => player_count && partition.session === session))
      .map(({ node_name }) => node_name),
  );
  return cluster.nodes.filter(({ name }) => names.includes(name));
}

// Injects the fault `name` into a healthy cluster. Returns its record once that is healthy again,
// and has answered the fault's backlog of actions.
export async function injectFault(name, { cluster, workload, random, durationMs }) {
  const statuses = await waitUntil("a node has players", async () => {
    const candidates = await cluster.waitUntilHealthy();
    return listNodesWithPlayers(cluster, candidates).length > 0 && candidates;
  });
  const status = random.drawElement(statuses);
  const leaderAddress = status.replicas.find((replica) => replica.is_leader).address;
  const leader = cluster.replicas.find(({ address }) => address === leaderAddress);
  const candidates = {
    node: listNodesWithPlayers(cluster, statuses),
    gateway: cluster.gateways,
    console: cluster.consoles,
    leader: [leader],
    follower: listFollowers(cluster, leader),
  };
  const target = random.drawElement(candidates[name.split(":")[1]]);
  const { role, address, shard } = target;
  const record = { name, target: target.name, role, address, shard, startTime: getTime() };
  await getFaults(cluster)[name]({ cluster, workload, leader, target, durationMs, record });
  record.endTime = getTime();
  await sleep(500); // The leader's status can predate the restart.
  await cluster.waitUntilHealthy();
  await workload.waitForResults(record.endTime);
  return record;
}
