#include "game/actions/presence_queue.h"

#include "game/transaction/custom_fields.h"
#include "game/transaction/objects.h"

namespace nimbara::game {

bool has_full_presence_queue(const Object& root) {
  return root.data->server_state().size() >= max_presence_queue_byte_count &&
         count_bytes(get_server_state(*root.data).presence().changes()) >=
             max_presence_queue_byte_count;
}

void require_presence_capacity(Transaction& transaction, const Object& root) {
  const std::string& name = transaction.get_record().action();
  require_within_limit(!has_full_presence_queue(root) || name == create_transaction_name ||
                           name == trigger_transaction_name,
                       "the zone changes of character {} whose handlers have not completed exceed "
                       "the limit of {} bytes",
                       to_number(root.id), max_presence_queue_byte_count);
}

}  // namespace nimbara::game
