#include "game/actions/presence_queue.h"

#include "game/transaction/custom_fields.h"
#include "game/transaction/objects.h"
#include "game/transaction/presence_reserve.h"

namespace nimbara::game {
namespace {

// Both leave capacity for the poses of the last step and of a logout.
constexpr std::size_t max_pose_byte_count = presence_reserve_byte_count / 4;
constexpr std::size_t max_used_byte_count =
    max_server_section_byte_count - presence_reserve_byte_count / 4;

}  // namespace

bool has_login_capacity(const Object& root) {
  const std::size_t byte_count = root.data->server_state().size();
  return byte_count < max_presence_queue_byte_count ||
         (byte_count < max_used_byte_count &&
          count_bytes(get_server_state(*root.data).zone_change_poses()) < max_pose_byte_count);
}

bool has_full_presence_queue(const Object& root) {
  return root.data->server_state().size() >= max_presence_queue_byte_count &&
         (count_bytes(get_server_state(*root.data).presence().changes()) >=
              max_presence_queue_byte_count ||
          !has_login_capacity(root));
}

void require_presence_capacity(Transaction& transaction, const Object& root) {
  const std::string& name = transaction.get_record().action();
  const bool is_awaited = name == create_transaction_name || name == trigger_transaction_name;
  require_within_limit(is_awaited ? has_login_capacity(root) : !has_full_presence_queue(root),
                       "the zone changes of character {} whose handlers have not completed exceed "
                       "the limit of {} bytes",
                       to_number(root.id), max_presence_queue_byte_count);
}

}  // namespace nimbara::game
