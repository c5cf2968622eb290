#include "game/actions/chat.h"

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <boost/locale/utf.hpp>

#include "game/actions/trade.h"
#include "game/transaction/events.h"
#include "game/transaction/objects.h"
#include "game/transaction/rate_limit.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/event_window.h"

namespace nimbara::game {
namespace {

constexpr std::string_view emote_prefix = "/me ";

bool is_printable(boost::locale::utf::code_point code) {
  return boost::locale::utf::is_valid_codepoint(code) && code >= 0x20 &&
         (code < 0x7F || code > 0x9F);
}

// Unicode's separators (general category Z), its default ignorable code points, and the blank
// Braille pattern.
bool is_invisible(boost::locale::utf::code_point code) {
  constexpr std::pair<char32_t, char32_t> ranges[] = {
      {0x20, 0x20},       {0xA0, 0xA0},      {0xAD, 0xAD},     {0x34F, 0x34F},   {0x61C, 0x61C},
      {0x115F, 0x1160},   {0x1680, 0x1680},  {0x17B4, 0x17B5}, {0x180B, 0x180F}, {0x2000, 0x200F},
      {0x2028, 0x202F},   {0x205F, 0x206F},  {0x2800, 0x2800}, {0x3000, 0x3000}, {0x3164, 0x3164},
      {0xFE00, 0xFE0F},   {0xFEFF, 0xFEFF},  {0xFFA0, 0xFFA0}, {0xFFF0, 0xFFF8}, {0x1BCA0, 0x1BCA3},
      {0x1D173, 0x1D17A}, {0xE0000, 0xE0FFF}};
  return std::ranges::any_of(
      ranges, [&](const auto& range) { return code >= range.first && code <= range.second; });
}

}  // namespace

void require_text(const std::string& text, std::size_t max_byte_count) {
  require_within_limit(text.size() <= max_byte_count, "a text has {} bytes; the limit is {}",
                       text.size(), max_byte_count);
  require(text.find_first_not_of(' ') != std::string::npos, proto::RESULT_MALFORMED);
  for (auto position = text.begin(); position != text.end();) {
    require(is_printable(boost::locale::utf::utf_traits<char>::decode(position, text.end())),
            proto::RESULT_MALFORMED);
  }
}

void require_visible_text(const std::string& text, std::size_t max_byte_count) {
  require_text(text, max_byte_count);
  require(!std::ranges::all_of(boost::locale::conv::utf_to_utf<char32_t>(text), is_invisible),
          proto::RESULT_MALFORMED);
}

bool is_channel_member(const Object& character, const std::string& channel) {
  return std::ranges::binary_search(get_controller_state(*character.data).channels(), channel);
}

void set_channel_membership(Transaction& transaction, ObjectId character,
                            const std::string& channel, bool is_member) {
  require_text(channel, max_name_byte_count);
  require(channel != broadcast_channel, proto::RESULT_NOT_PERMITTED);
  const Object object = transaction.get_object(character);
  require(get_kind(object) == proto::KIND_PLAYER_CHARACTER, proto::RESULT_WRONG_KIND);
  transaction.record_membership_assignment(character);
  if (is_channel_member(object, channel) == is_member) return;
  proto::ControllerState state = get_controller_state(*object.data);
  auto& channels = *state.mutable_channels();
  const auto index = std::lower_bound(channels.begin(), channels.end(), channel) - channels.begin();
  if (is_member) {
    require_within_limit(static_cast<std::size_t>(channels.size()) < max_membership_count,
                         "a character would exceed the limit of {} channels", max_membership_count);
    *channels.Add() = channel;
    std::rotate(channels.begin() + index, channels.end() - 1, channels.end());
  } else {
    channels.erase(channels.begin() + index);
  }
  *state.mutable_membership_version() = transaction.record_membership_change(
      character, channel, is_member, state.membership_version());
  transaction.set_state(character, state);
}

void send_chat(Transaction& transaction, const proto::Action::Chat& chat, ObjectId offerer) {
  const Object actor = transaction.get_actor();
  const bool is_emote = chat.text().starts_with(emote_prefix);
  const std::string text = chat.text().substr(is_emote ? emote_prefix.size() : 0);
  require_visible_text(text, max_chat_byte_count);
  const bool is_reply = offerer != ObjectId{};
  require(!is_reply || chat.channel().empty(), proto::RESULT_MALFORMED);
  require(!is_reply || has_offer_from(transaction, offerer), proto::RESULT_NO_SUCH_OFFER);
  require(chat.channel().empty() || is_channel_member(actor, chat.channel()),
          proto::RESULT_NOT_A_MEMBER);
  proto::ServerState state = get_server_state(*actor.data);
  state.set_chat_world_time_us(
      consume_rate(transaction, state.chat_world_time_us(), chat_interval, chat_burst_count));
  transaction.set_state(actor.id, state);

  proto::Event event =
      make_event("chat", {{"is_emote", make_boolean_value(is_emote)},
                          {"name", make_text_value(get_public_state(*actor.data).name())},
                          {"text", make_text_value(text)}});
  if (is_reply) {
    event.set_character(to_number(offerer));
  } else if (chat.channel().empty()) {
    proto::Event::Area& area = *event.mutable_area();
    area.set_instance(to_number(actor.pose.instance));
    *area.mutable_center() = to_proto(actor.pose.position);
    area.set_radius(chat_radius_m * quanta_per_meter);
  } else {
    event.set_channel(chat.channel());
  }
  transaction.emit_event(std::move(event));
}

void join_open_channel(Transaction& transaction, const std::string& channel) {
  const bool is_open = std::ranges::any_of(
      transaction.get_content().get_message().channels(),
      [&](const auto& defined) { return defined.name() == channel && defined.is_open(); });
  require(is_open, proto::RESULT_NOT_PERMITTED);
  set_channel_membership(transaction, transaction.get_actor_id(), channel, /*is_member=*/true);
}

}  // namespace nimbara::game
