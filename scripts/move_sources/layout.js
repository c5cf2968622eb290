// The destination of every file.
import path from "node:path";

/**
 * By present directory and destination: the names of the files without their extensions. "*" matches any text, and
 * the first match counts.
 * @type {Record<string, Record<string, string>>}
 */
const SPLIT_DIRECTORIES = {
  "src/protocol": {
    "src/log_client": "log_link shard_link_pool shard_filter",
    "src/protocol/codec": "*",
  },
  "src/authority": {
    "src/objects": "id_index object object_store* object_data_cache dormant_* motion_blocks message_table message_priority rejection row_locator group_extent element_sample state_codec",
    "src/log_client": "feed_* merged_store",
    "src/authority/editor": "store_editor* fencing initial_world",
    "src/authority/state": "shared_id_map key_index *_state log_lineage apply_result cut_verification",
    "src/authority/repair": "cut_repair duplicate_remover",
    "src/authority/apply": "*",
  },
  "src/log/replica": {
    "src/log_store": "replica_storage snapshot_buffer bootstrap group_committer checkpointer",
    "src/log/failover": "link_prober leader_selector",
    "src/log/replica": "*",
  },
  "src/log/export": { "src/log_store": "dump dump_json", "src/log/export": "*" },
  "src/log/feed": { "src/log/peers": "feed_snapshot message_encoding", "src/log/feed": "*" },
  "src/log/service": {
    "src/log/peers": "peer_table message_arena leader_clock",
    "src/log/pipeline": "record_log",
    "src/log/replica": "shard_service",
    "src/log/control": "*",
  },
  "src/log/leader": {
    "src/log/pipeline": "record_proposer session_table handler_quarantine grant_queue recent_grants step_tracker fair_queue dormant_waker input_router",
    "src/log/directory": "key_*",
    "src/log/districts": "target_resolver",
    "src/log/failover": "peer_absence_detector",
    "src/log/replica": "leader_service",
    "src/log/control": "*",
  },
  "src/log/districts": {
    "src/log/peers": "shard_links reachability_monitor",
    "src/log/recovery": "fence*",
    "src/log/failover": "shard_prober successor_selector",
    "src/log/replica": "district_service",
    "src/log/districts": "*",
  },
  "src/gateway": { "src/gateway/server": "gateway", "src/gateway/connection": "*" },
  "src/gateway/balancing": { "src/gateway/connection": "load_report", "src/gateway/balancing": "*" },
  "src/gateway/upstream": { "src/gateway/view": "feed_positions", "src/gateway/upstream": "*" },
  "src/simulation": {
    "src/simulation/clock": "world_clock step_scheduler controller",
    "src/simulation/writer": "outbox session_context script_library creation_gate loan_table key_claim_tracker partition_writer field_updater party_pin",
    "src/simulation/feed": "*_feed",
    "src/simulation/scripts": "script_* *_source job_runner handler_costs retry_schedule timer_queue",
    "src/simulation/input": "input_* action_* target_prefetcher attack_queue",
    "src/simulation/handoff": "handoff_planner dormancy_planner loan_system",
    "src/simulation/movement": "movement_system slice_builder",
    "src/simulation/node": "*",
  },
  "src/game": {
    "src/game/transaction": "constants events objects content growth_guard transaction custom_fields rate_limit",
    "src/game/space": "speed obstacle* terrain motion route reach",
    "src/game/items": "stacks goods returned_goods",
    "src/game/actions": "*",
  },
  "src/script": {
    "src/script/sandbox": "limits pattern_cost sandbox metering freezing iteration metatables",
    "src/script/runtime": "loader runtime* legacy_state presence",
    "src/script/bindings": "*",
  },
  "src/history": {
    "src/operations/history/follower": "city_* state_age stream_client follower_process",
    "src/operations/history/service": "service indexer failed_nodes present_state entry_extractor history_writer event_budget configuration webhook_*",
    "src/operations/history/database": "*",
  },
  "bench/checker": {
    "tools/checker/evidence": "dump_stream huge_page_vector movement_decoder report trade_ledger findings step_expander velocity_block_pool saved_log timeline effects proximity_index decoded_record",
    "tools/checker/rules": "*_rules action_judge line_of_sight offered_goods",
    "tools/checker/replay": "replay*",
    "tools/checker/driver": "checker log_merge criteria metrics",
    "tools/checker/checks": "*",
  },
};

const UNIT_TESTS = "authority c_interface checker coordinator core districts game gateway history http level log map net protocol raft script shard simulation storage world";
const SYSTEM_TESTS = "bench compatibility console docs launcher package play process reproductions restore sdk typescript";

/** @type {(names: string, source: string, destination: string) => [string, string][]} */
const listMoves = (names, source, destination) => names.split(" ").map((name) => [`${source}/${name}`, `${destination}/${name}`]);

/** The directories that move with everything in them that SPLIT_DIRECTORIES does not assign. */
const MOVED_DIRECTORIES = [
  ["src/gateway/session", "src/gateway/connection"],
  ...listMoves("history console backup launcher map", "src", "src/operations"),
  ...listMoves("bots checker harness history interposer remote scenario world", "bench", "tools"),
  ...listMoves(UNIT_TESTS, "tests", "tests/unit"),
  ...listMoves(SYSTEM_TESTS, "tests", "tests/system"),
];

/** @type {Record<string, string>} */
const MOVED_FILES = {
  "bench/bench_command.cpp": "tools/harness/bench_command.cpp",
  "bench/bench_command.h": "tools/harness/bench_command.h",
  "bench/demo_bots.cpp": "tools/harness/demo_bots.cpp",
  "bench/demo_bots.h": "tools/harness/demo_bots.h",
  "bench/world_generator.h": "tools/world/world_generator.h",
};

/**
 * @param {string} file A file or a directory, relative to the project's root.
 * @returns {string}
 */
export function getDestination(file) {
  if (file in MOVED_FILES) return MOVED_FILES[file];
  const { dir: directory, name, base, ext: extension } = path.parse(file);
  if (extension === ".cpp" || extension === ".h") {
    for (const [destination, patterns] of Object.entries(SPLIT_DIRECTORIES[directory] ?? {})) {
      if (new RegExp(`^(${patterns.replaceAll("*", ".*").replaceAll(" ", "|")})$`).test(name)) return `${destination}/${base}`;
    }
  }
  const move = MOVED_DIRECTORIES.find(([source]) => `${file}/`.startsWith(`${source}/`));
  return move ? move[1] + file.slice(move[0].length) : file;
}
