// Chat and named channels. The functions that take a Transaction& throw Refusal.
#pragma once

#include <string>

#include "game/transaction/transaction.h"

namespace nimbara::game {

// Requires UTF-8 of 1 to max_byte_count bytes, without control characters and not only spaces.
void require_text(const std::string& text, std::size_t max_byte_count);
// For what players type, such as chat and names: it also needs a visible character.
void require_visible_text(const std::string& text, std::size_t max_byte_count);

[[nodiscard]] bool is_channel_member(const Object& character, const std::string& channel);
// Works for any channel name, whether or not the world defines it.
void set_channel_membership(Transaction& transaction, ObjectId character,
                            const std::string& channel, bool is_member);

// The rules of the actions chat and join_channel. Unless `offerer` is 0, the chat replies to its
// trade offer.
void send_chat(Transaction& transaction, const proto::Action::Chat& chat, ObjectId offerer);
void join_open_channel(Transaction& transaction, const std::string& channel);

}  // namespace nimbara::game
