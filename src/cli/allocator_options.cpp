// jemalloc reads this variable. Without its background thread, a thread that rarely runs, such as
// that of checkpoints, never returns its freed pages (journal/server-memory.md).
extern "C" {
// NOLINTNEXTLINE(misc-use-internal-linkage)
const char* malloc_conf = "background_thread:true,max_background_threads:1,dirty_decay_ms:2000";
}
