// The differences between the versions of the rules by which replicas apply records.
#pragma once

#include <cstdint>

namespace nimbara {

// Rules{version} derives every flag. record.proto states the first version of each record type.
struct Rules {
  std::uint32_t version = 1;

  bool limits_events = version >= 2;
  bool packs_dormant_groups = version >= 2;  // In checkpoints.

  bool keeps_latest_steps = version >= 3;
  bool sorts_deletion_notices = version >= 3;
  bool numbers_sealed_groups = version >= 3;
  bool removes_tombstones = version >= 3;  // Through ForwardedMessage.deleted_object.
  bool limits_rerouted_messages = version >= 3;
  bool allows_refusal_of_returned_messages = version >= 3;
  bool has_own_server_section_limit = version >= 3;

  bool has_own_client_section_limits = version >= 4;  // For the public and the controller section.
  bool moves_recovery_accounts = version >= 4;
  bool drops_taken_account_keys_on_import = version >= 4;
  bool contests_key_claims = version >= 4;
  bool routes_without_tombstones = version >= 4;  // New messages, and loans on their way out.
  bool drops_unawaited_loans = version >= 4;
  bool allows_input_of_lent_characters = version >= 4;
  bool streams_events_of_borrowed_receivers_to_city = version >= 4;
  bool drops_duplicate_items_on_import = version == 4;

  bool seals_foreign_placements = version >= 5;

  bool has_large_controller_section = version >= 6;
  bool has_user_directory = version >= 6;
  bool keeps_first_leader_start = version >= 6;
  bool renumbers_duplicate_items = version >= 6;  // On import.
  bool saves_recovery_terms = version >= 6;
  bool saves_sender_epochs = version >= 6;
  bool skips_lost_world_field_versions = version >= 6;
};

}  // namespace nimbara
