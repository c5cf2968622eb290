// A per-thread buffer or cache that stays usable in `atexit` handlers and in the destructors of
// globals, which run after the main thread's `thread_local` objects are destroyed.
#pragma once

#include <utility>

namespace nimbara {

// `Tag` distinguishes the uses of one `Value`. After the thread's objects are destroyed, a call
// creates another value, which is never freed.
template <typename Value, typename Tag>
[[nodiscard]] Value& get_thread_scratch() {
  thread_local Value* value = nullptr;
  thread_local bool has_owner = false;
  struct Owner {
    ~Owner() { delete std::exchange(value, nullptr); }
  };
  if (value != nullptr) return *value;
  if (!std::exchange(has_owner, true)) {
    thread_local const Owner owner;
  }
  value = new Value();
  return *value;
}

}  // namespace nimbara
