#include "raft/context.h"

#include <spdlog/spdlog.h>

namespace nimbara::raft {

Context::Context(Options node_options, StoredState stored_state)
    : options(std::move(node_options)),
      random(options.seed),
      first_incarnation(random() | 1U),
      term(stored_state.term),
      log(stored_state.base),
      writes(LogIndex{to_number(stored_state.base.index) + stored_state.entries.size()}) {
  for (Entry& entry : stored_state.entries) log.append_entry(std::move(entry));
  term = std::max(term, log.get_term(log.get_last_index()));
}

void Context::append_entry(Entry entry) {
  writes.add_entry(entry);
  log.append_entry(std::move(entry));
}

void Context::install_snapshot(Snapshot snapshot) {
  spdlog::info("raft {}: installing a snapshot of {} bytes at index {}", options.address,
               snapshot.state->size(), to_number(snapshot.metadata.index));
  writes.add_snapshot(snapshot, log.get_commit_index());
  log = Log(snapshot.metadata);
  snapshot_to_restore = std::move(snapshot);
}

void Context::send_message(const std::string& address, wire::Envelope envelope,
                           std::span<const std::string_view> payloads) {
  envelope.set_sender_address(options.address);
  envelope.set_sender_id(to_number(options.id));
  envelope.set_sender_incarnation(incarnation);
  envelope.set_is_sender_verified(is_verified);
  envelope.set_is_sender_recovery_forced(is_recovery_forced);
  envelope.set_term(to_number(term));
  messages.push_back({address, encode_message(envelope, payloads)});
}

void Context::mark_verified() {
  if (is_verified) return;
  is_verified = true;
  spdlog::info("raft {}: verified in term {} at index {}", options.address, to_number(term),
               to_number(writes.get_synced_index()));
}

void Context::finish_forced_recovery() {
  if (!is_recovery_forced || !is_verified) return;
  const Member* self = find_member(log.get_committed_membership(), options.address);
  if (self != nullptr && self->id == options.id && self->incarnation == incarnation)
    is_recovery_forced = false;
}

bool Context::renew_superseded_incarnation() {
  const Member* self = find_member(log.get_membership(), options.address);
  if (!is_verified || self == nullptr || !is_superseded(*self, get_claim())) return false;
  spdlog::warn("raft {}: another process has answered at this address; stop one of them",
               options.address);
  is_verified = false;
  incarnation = random() | 1U;
  return true;
}

std::vector<std::string> Context::list_required_seeds() const {
  const Membership& membership = log.get_membership();
  if (is_verified || std::ranges::count_if(membership, &Member::is_voter) != 1 ||
      std::ranges::find_if(membership, &Member::is_voter)->address != options.address) {
    return {};
  }
  std::vector<std::string> addresses = options.seed_addresses;
  std::erase(addresses, options.address);
  return addresses;
}

}  // namespace nimbara::raft
