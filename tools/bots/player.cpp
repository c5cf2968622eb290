#include "tools/bots/player.h"

#include <numbers>
#include <utility>

#include "core/check.h"
#include "tools/bots/actions.h"
#include "tools/scenario/scripted_trade.h"

namespace nimbara::bench {
namespace {

// The counterparty answers an offer at once, and only once.
constexpr Duration offer_answer_timeout = 5s;

}  // namespace

// One login. Only the current session reports to the player.
class Player::Session final : public ClientObserver {
 public:
  Session(Player& player, ClientOptions options)
      : client(player.environment_, std::move(options), *this), player_(player) {}

  void handle_frame(const ViewFrame& frame) override {
    if (is_current()) player_.copy_character_state();
    if (SessionRecorder* recorder = find_recorder()) recorder->record_frame(frame, client);
  }

  void handle_result(const proto::ActionResult& result) override {
    if (is_current()) player_.handle_result(result);
  }

  void handle_private_state(const PrivateState& state) override {
    if (is_current()) player_.has_private_change_ = true;
    if (SessionRecorder* recorder = find_recorder()) recorder->record_private_state(state);
  }

  void handle_game_event(const GameEvent& event) override {
    if (SessionRecorder* recorder = find_recorder()) recorder->record_game_event(event);
  }

  void handle_event_gap() override {
    if (SessionRecorder* recorder = find_recorder()) recorder->record_event_gap();
  }

  void handle_connection_event(const nimbara::ConnectionEvent& event) override {
    if (is_current()) player_.handle_connection_event(event);
    SessionRecorder* recorder = find_recorder();
    if (recorder != nullptr && !is_closing) recorder->record_client_event(event, client);
  }

  Client client;
  bool is_closing = false;

 private:
  [[nodiscard]] bool is_current() const { return player_.client_ == &client; }

  [[nodiscard]] SessionRecorder* find_recorder() const {
    return player_.recorder_ && is_current() ? &*player_.recorder_ : nullptr;
  }

  Player& player_;
};

Player::Player(Environment& environment, ClientOptions options,
               std::optional<ClientHistory> identity, std::function<void()> yield_thread)
    : environment_(environment),
      gateway_index_(options.gateway_addresses.size()),
      options_(std::move(options)) {
  if (!identity) return;
  recorder_.emplace(environment, std::move(*identity), options_.gateway_addresses,
                    std::move(yield_thread), options_.decodes_only_own_group);
}

Player::~Player() = default;

void Player::schedule_login(Instant time) {
  login_time_ = time;
  poll_time_ = {};
}

void Player::log_out() {
  begin_closing();
  get_client().logout();
}

void Player::abort_session() {
  begin_closing();
  get_client().abort_session();
}

bool Player::has_session() const {
  if (is_active()) return true;  // Saves a cache miss.
  return !sessions_.empty() && !sessions_.back()->is_closing && !get_client().is_finished();
}

bool Player::is_logging_out() const {
  return !sessions_.empty() && sessions_.back()->is_closing && !get_client().is_finished();
}

std::vector<const HeldItem*> Player::list_available_items() const {
  HashSet<ObjectId> promised_items;
  for (const auto& [sequence, action] : pending_actions_) {
    promised_items.insert(get_spent_item(action));
  }
  for (const auto& [item, expiry_time] : offer_expiry_times_) {
    if (expiry_time > environment_.get_time()) promised_items.insert(item);
  }
  std::vector<const HeldItem*> items;
  for (const HeldItem& item : get_client().get_private_state().inventory) {
    if (!promised_items.contains(item.id)) items.push_back(&item);
  }
  return items;
}

void Player::send_move(Point velocity_mps, Instant scheduled_time) {
  const Vector3 velocity{static_cast<std::int32_t>(velocity_mps.x * 1'000),
                         static_cast<std::int32_t>(velocity_mps.y * 1'000), 0};
  if (velocity != Vector3{}) {
    const double half_turns = std::atan2(velocity_mps.y, velocity_mps.x) / std::numbers::pi;
    heading_ = static_cast<std::uint16_t>(std::lround(half_turns * 32'768));
  }
  const Instant send_time = environment_.get_time();
  const std::uint64_t sequence = get_client().send_move(velocity, heading_);
  if (recorder_) {
    recorder_->record_move({sequence, scheduled_time, send_time, velocity,
                            get_client().has_unsent_move() ? withheld_send_duration
                                                           : environment_.get_time() - send_time});
  }
  plan_duplicate({});
}

std::uint64_t Player::send_action(const proto::Action& action, Instant scheduled_time,
                                  ActionLabels labels) {
  const Instant send_time = environment_.get_time();
  const std::uint64_t sequence = get_client().send_action(action);
  pending_actions_[sequence] = action;
  if (recorder_) {
    recorder_->record_action({sequence, scheduled_time, send_time, action.SerializeAsString(),
                              labels.is_intended_invalid, labels.burst_number,
                              get_client().has_unsent_action()
                                  ? withheld_send_duration
                                  : environment_.get_time() - send_time});
  }
  plan_duplicate({sequence, action});
  return sequence;
}

bool Player::is_pending(std::uint64_t action_sequence) const {
  return pending_actions_.contains(action_sequence);
}

std::vector<std::pair<proto::Kind, ObjectId>> Player::take_created_objects() {
  return std::exchange(created_objects_, {});
}

void Player::set_duplication(double fraction, Range delay_ms, RandomStream& random) {
  duplication_ = {fraction, delay_ms, &random};
}

void Player::record_skipped_action() {
  if (recorder_) recorder_->record_skipped_action();
}

void Player::handle_event(const NetworkEvent& event) {
  poll_time_ = {};
  if (recorder_) recorder_->begin_event(event);
  if (Client* client = find_client(event.connection)) {
    switch (event.type) {
      case NetworkEvent::Type::connect:
        client->handle_connect(event.connection, {});
        break;
      case NetworkEvent::Type::message:
        client->handle_message(event.connection, event.message);
        break;
      case NetworkEvent::Type::disconnect:
        client->handle_disconnect(event.connection);
        break;
    }
  }
  if (recorder_) recorder_->end_event();
}

// A send only postpones the client's deadlines, so it needs no poll.
Instant Player::poll(Instant now) {
  if (now < poll_time_) return poll_time_;
  if (login_time_ <= now) start_session();
  poll_time_ = std::min(login_time_, send_duplicates());
  for (std::size_t index = 0; index + 1 < sessions_.size(); ++index) {
    poll_time_ = std::min(poll_time_, sessions_[index]->client.poll());
  }
  if (client_ != nullptr) poll_time_ = std::min(poll_time_, client_->poll());
  if (sessions_.size() > 1 && sessions_.front()->client.is_finished()) {
    sessions_.erase(sessions_.begin());
  }
  return poll_time_;
}

void Player::prefetch_state() const {
  if (recorder_) recorder_->prefetch_state();
  if (client_ != nullptr) client_->prefetch_state();
}

ClientHistory Player::take_history() && {
  NIMBARA_CHECK(recorder_.has_value(), "take_history on a player without an identity");
  return std::move(*recorder_).take_history();
}

void Player::start_session() {
  if (recorder_ && has_session()) recorder_->record_close_request();
  if (recorder_) recorder_->record_login(login_time_);
  if (recorder_ && !sessions_.empty()) recorder_->record_discarded_objects(get_client().get_view());
  login_time_ = Instant::max();
  duplicates_.clear();
  ClientOptions options = options_;
  for (const auto& [sequence, action] : pending_actions_) {
    if (options.backlog.actions.empty()) options.backlog.first_sequence = sequence;
    options.backlog.actions.push_back(action);
  }
  sessions_.push_back(std::make_unique<Session>(*this, std::move(options)));
  client_ = &sessions_.back()->client;
  character_ = {};
}

void Player::begin_closing() {
  if (recorder_) recorder_->record_close_request();
  sessions_.back()->is_closing = true;
  character_.is_active = false;
  poll_time_ = {};
}

void Player::copy_character_state() {
  const ViewObject* character = client_->find_object(client_->get_character());
  character_.is_active = character != nullptr && is_logged_in();
  if (character == nullptr) return;
  character_.position = to_point(character->position);
  character_.instance = client_->get_private_state().pose.instance;
  if (character->details != character_.details) {
    character_.details = character->details;
    character_.parent = ObjectId{character->details->public_state.parent()};
    character_.is_coupled = !character->details->links.empty();
  }
  const ViewObject* parent =
      character_.parent == ObjectId{} ? nullptr : client_->find_object(character_.parent);
  character_.is_mounted = parent != nullptr && parent->kind != proto::KIND_PLAYER_CHARACTER;
}

void Player::handle_connection_event(const nimbara::ConnectionEvent& event) {
  if (event.type == nimbara::ConnectionEvent::Type::session_ended) character_.is_active = false;
  const std::vector<std::string>& addresses = options_.gateway_addresses;
  gateway_index_ = std::ranges::find(addresses, client_->get_active_address()) - addresses.begin();
}

void Player::handle_result(const proto::ActionResult& result) {
  if (recorder_) recorder_->record_result(result);
  const auto entry = pending_actions_.extract(result.sequence());
  if (entry.empty() || result.code() != proto::RESULT_OK) return;
  const proto::Action& action = entry.mapped();
  if (is_trade_offer(action)) {
    const Instant now = environment_.get_time();
    std::erase_if(offer_expiry_times_, [now](const auto& offer) { return offer.second <= now; });
    offer_expiry_times_[get_spent_item(action)] = now + offer_answer_timeout;
  }
  if (action.has_create_object()) {
    created_objects_.emplace_back(action.create_object().kind(), ObjectId{result.object()});
  }
}

void Player::plan_duplicate(DuplicateInput input) {
  if (duplication_.fraction == 0 || !duplication_.random->draw_boolean(duplication_.fraction))
    return;
  const double delay_s = duplication_.random->draw_uniform(duplication_.delay_ms) / 1'000;
  duplicates_.emplace(environment_.get_time() + from_seconds(delay_s), std::move(input));
  poll_time_ = {};
}

Instant Player::send_duplicates() {
  while (!duplicates_.empty() && duplicates_.begin()->first <= environment_.get_time()) {
    const auto entry = duplicates_.extract(duplicates_.begin());
    if (!is_active()) continue;
    if (entry.mapped().action_sequence == 0) {
      get_client().repeat_move();
    } else {
      get_client().repeat_action(entry.mapped().action_sequence, entry.mapped().action);
    }
  }
  return duplicates_.empty() ? Instant::max() : duplicates_.begin()->first;
}

Client* Player::find_client(ConnectionId connection) const {
  if (client_ != nullptr && client_->owns_connection(connection)) return client_;
  for (const auto& session : sessions_) {
    if (session->client.owns_connection(connection)) return &session->client;
  }
  return nullptr;
}

}  // namespace nimbara::bench
