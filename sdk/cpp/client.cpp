#include "client.h"

#include <boost/container/small_vector.hpp>
#include <deque>

#include "core/check.h"
#include "core/limits.h"
#include "core/prefetch.h"
#include "correction.h"
#include "game/transaction/constants.h"
#include "gateway_pair.h"
#include "input_pacer.h"
#include "interpolation.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/instance_ids.h"
#include "view_decoder.h"
#include "world_field_tracker.h"

namespace nimbara {
namespace {

constexpr Duration logout_timeout = 5s;

void check_action_size(const proto::Action& action) {
  if (const std::size_t byte_count = action.ByteSizeLong();
      byte_count > game::max_action_byte_count) {
    throw std::runtime_error(
        fmt::format("the action has {} bytes, above {}", byte_count, game::max_action_byte_count));
  }
}

void apply_item_changes(const proto::ItemChanges& changes, std::uint64_t& last_revision,
                        std::vector<HeldItem>& items) {
  const auto find_position = [&](std::uint64_t id) {
    return std::ranges::lower_bound(items, ObjectId{id}, {}, &HeldItem::id);
  };
  for (const std::uint64_t id : changes.removals()) {
    const auto item = find_position(id);
    if (item != items.end() && item->id == ObjectId{id}) items.erase(item);
  }
  for (const proto::ItemChanges::Item& upsert : changes.upserts()) {
    auto item = find_position(upsert.id());
    if (item == items.end() || item->id != ObjectId{upsert.id()}) {
      item = items.insert(item, {ObjectId{upsert.id()}});
    }
    item->kind = static_cast<proto::Kind>(upsert.kind());
    item->revision = ++last_revision;
    item->quantity = upsert.quantity();
    if (!item->public_state.ParseFromString(upsert.public_state())) item->public_state.Clear();
    if (!item->controller_state.ParseFromString(upsert.controller_state())) {
      item->controller_state.Clear();
    }
  }
}

GameEvent make_game_event(const proto::Frame::Event& message) {
  GameEvent event{ShardId{message.shard()}, LogIndex{message.index()},
                  message.position(),       ObjectId{message.actor()},
                  message.name(),           {},
                  message.channel()};
  if (!event.payload.ParseFromString(message.payload())) event.payload.Clear();
  return event;
}

std::vector<std::pair<ObjectId, std::int64_t>> list_units(const std::vector<HeldItem>& items) {
  std::vector<std::pair<ObjectId, std::int64_t>> units;
  units.reserve(items.size());
  for (const HeldItem& item : items) units.emplace_back(item.id, item.quantity);
  return units;
}

void insert_items(std::vector<HeldItem> new_items, std::vector<HeldItem>& items) {
  for (HeldItem& item : new_items) {
    const auto position = std::ranges::lower_bound(items, item.id, {}, &HeldItem::id);
    items.insert(position, std::move(item));
  }
}

// Removes and returns those of `items` whose ids are in `inventory`.
std::vector<HeldItem> extract_items(const std::vector<HeldItem>& inventory,
                                    std::vector<HeldItem>& items) {
  const auto is_in_inventory = [&](const HeldItem& item) {
    return std::ranges::binary_search(inventory, item.id, {}, &HeldItem::id);
  };
  std::vector<HeldItem> extracted_items;
  std::ranges::copy_if(items, std::back_inserter(extracted_items), is_in_inventory);
  std::erase_if(items, is_in_inventory);
  return extracted_items;
}

}  // namespace

class Client::Session final : private sdk::GatewayPair::Listener {
 public:
  Session(Environment& environment, ClientOptions options, ClientObserver& observer)
      : options_(std::move(options)),
        environment_(environment),
        observer_(observer),
        gateways_(environment, options_, *this),
        view_(options_.decodes_only_own_group),
        actions_(options_.backlog.actions.begin(), options_.backlog.actions.end()),
        first_sequence_(options_.backlog.first_sequence) {
    std::ranges::for_each(actions_, check_action_size);
  }

 private:
  friend class Client;
  enum class State : std::uint8_t { logging_in, logged_in, ended };

  void check_login() const {
    NIMBARA_CHECK(character_ != ObjectId{}, "the client sent an input before its login");
  }

  std::uint64_t send_new_move(proto::ToGateway::Move move) {
    check_login();
    move.set_sequence(++move_sequence_);
    if (!move.keeps_heading()) heading_sequence_ = move_sequence_;
    if (posture_) *move.mutable_posture() = to_proto(*posture_);
    move.set_jump_sequence(jump_sequence_ > private_state_.last_move_sequence ? jump_sequence_ : 0);
    latest_move_.resize(move.ByteSizeLong());
    move.SerializeWithCachedSizesToArray(latest_move_.data());
    has_unsent_move_ = true;
    if (admit_move(environment_.get_time())) transmit_move(std::move(move));
    return move_sequence_;
  }

  // Returns whether the latest move is due now, and then counts it as sent.
  bool admit_move(Instant now) {
    if (!has_unsent_move_ || now < move_pacer_.get_send_time(now)) return false;
    has_unsent_move_ = false;
    move_pacer_.record_send(move_sequence_, now);
    return true;
  }

  // Sends the inputs that the pacers have held. Returns when the next is due.
  Instant send_due_inputs(Instant now) {
    move_pacer_.record_confirmation(private_state_.last_move_sequence, now);
    if (admit_move(now)) send_latest_move();
    send_new_actions(now);
    return std::min(
        has_unsent_move_ ? move_pacer_.get_send_time(now) : Instant::max(),
        unsent_sequence_ < get_window_end() ? action_pacer_.get_send_time(now) : Instant::max());
  }

  void send_latest_move() {
    proto::ToGateway::Move move;
    if (!latest_move_.empty() &&
        move.ParseFromArray(latest_move_.data(), static_cast<int>(latest_move_.size()))) {
      transmit_move(std::move(move));
    }
  }

  void transmit_move(proto::ToGateway::Move move) {
    proto::ToGateway message;
    *message.mutable_move() = std::move(move);
    gateways_.send_message(std::move(message));
  }

  [[nodiscard]] proto::ToGateway make_action_message(std::uint64_t sequence,
                                                     const proto::Action& action) const {
    proto::ToGateway message;
    message.mutable_action()->set_sequence(sequence);
    message.mutable_action()->set_acknowledged_sequence(first_sequence_ - 1);
    message.mutable_action()->set_action(action.SerializeAsString());
    return message;
  }

  void transmit_action(std::uint64_t sequence, const proto::Action& action) {
    if (sequence < first_sequence_ + max_action_window)
      gateways_.send_message(make_action_message(sequence, action));
  }

  [[nodiscard]] std::uint64_t get_window_end() const {
    return first_sequence_ + std::min(actions_.size(), max_action_window);
  }

  // Sends the actions in the window that the active connection has not carried.
  void send_new_actions(Instant now) {
    if (state_ != State::logged_in) return;
    action_pacer_.record_confirmation(first_sequence_ - 1, now);
    const bool is_urgent = unsent_sequence_ == 0 || logout_deadline_;
    unsent_sequence_ = std::max(unsent_sequence_, first_sequence_);
    if (!is_urgent && now < action_pacer_.get_send_time(now)) return;
    while (unsent_sequence_ < get_window_end()) {
      proto::ToGateway message =
          make_action_message(unsent_sequence_, actions_[unsent_sequence_ - first_sequence_]);
      while (++unsent_sequence_ < get_window_end() &&
             message.ByteSizeLong() < max_client_message_byte_count / 2) {
        message.mutable_action()->add_later_actions(
            actions_[unsent_sequence_ - first_sequence_].SerializeAsString());
      }
      action_pacer_.record_send(unsent_sequence_ - 1, now);
      gateways_.send_message(std::move(message));
    }
  }

  void request_inspection() {
    proto::ToGateway message;
    message.mutable_inspect()->set_request(++inspection_request_);
    message.mutable_inspect()->set_holder(to_number(inspection_.holder));
    is_inspection_pending_ = inspection_.holder != ObjectId{};
    gateways_.send_message(std::move(message));
  }

  void request_logout() {
    if (!logout_deadline_ || is_logout_sent_ || actions_.size() > max_action_window) return;
    send_new_actions(environment_.get_time());
    send_logout(/*is_immediate=*/false);
  }

  void send_logout(bool is_immediate) {
    proto::ToGateway message;
    message.mutable_logout()->set_is_immediate(is_immediate);
    gateways_.send_message(std::move(message));
    is_logout_sent_ = true;
  }

  void handle_activation() override {
    unsent_sequence_ = 0;
    is_logout_sent_ = false;
    send_latest_move();
    send_new_actions(environment_.get_time());
    if (is_inspection_pending_ || inspection_.is_accessible) request_inspection();
    request_logout();
  }

  [[nodiscard]] Tick get_character_tick() const override { return private_state_.tick; }

  void handle_event(const ConnectionEvent& event) override {
    if (state_ != State::ended) observer_.handle_connection_event(event);
  }

  void handle_queue_position(std::uint32_t position, std::uint32_t length) override {
    observer_.handle_queue_position(position, length);
  }

  void handle_characters(const proto::CharacterList& list) override {
    observer_.handle_characters(list);
    end_session(SessionEndReason::logged_out, "the request is answered");
  }

  void end_session(SessionEndReason reason, const std::string& detail) override {
    if (std::exchange(state_, State::ended) == State::ended) return;
    // A gateway that took over during the logout knows only that the session is over.
    if (logout_deadline_ && reason == SessionEndReason::expired) {
      reason = SessionEndReason::logged_out;
    }
    const std::string address = gateways_.get_active_address();
    gateways_.close_connections();
    observer_.handle_connection_event(
        {ConnectionEvent::Type::session_ended, address, reason, detail});
  }

  void handle_frame(const proto::Frame& frame) override {
    const bool is_login = state_ == State::logging_in;
    sdk::ViewChanges changes;
    std::optional<std::string> error = view_.apply_frame(frame, changes);
    std::vector<proto::ActionResult> dropped_results;
    if (!error && is_login) error = accept_login(frame, dropped_results);
    if (error) {
      end_session(SessionEndReason::protocol_error, *error);
      return;
    }
    const bool has_definition_changed = apply_definition(frame);
    const bool have_world_fields_changed = world_fields_.apply_frame(frame);
    const bool has_inspection_changed = apply_private_state_and_inspection(frame);
    const std::uint64_t inspection_request = inspection_request_;  // An observer may replace it.
    if (interpolator_.has_tracks()) {
      interpolator_.apply_changes(changes.removals, changes.updates, environment_.get_time(),
                                  get_update_timing());
    }
    const bool is_corrected = detect_correction();
    const std::vector<const proto::ActionResult*> results = accept_results(frame);
    if (is_login || !results.empty()) {
      send_new_actions(environment_.get_time());
      request_logout();
    }

    if (frame.has_welcome()) {
      const char* cause = sdk::get_cause_name(gateways_.take_switch_cause());
      handle_event(
          {.type = is_login ? ConnectionEvent::Type::logged_in : ConnectionEvent::Type::switched,
           .address = gateways_.get_active_address(),
           .detail = is_login ? "" : cause});
    }
    if (has_definition_changed) observer_.handle_definition(definition_);
    if (have_world_fields_changed) observer_.handle_world_fields(world_fields_.get_table());
    // It precedes handle_frame, which may report the body's pose.
    if (accept_reposition() || is_corrected) observer_.handle_correction(private_state_.pose);
    positions_.clear();
    for (const proto::ShardPosition& position : frame.positions()) {
      positions_.push_back({ShardId{position.shard()}, LogIndex{position.index()}});
    }
    observer_.handle_frame(
        {LogIndex{frame.index()},
         Slot{frame.slot()},
         frame.has_welcome(),
         changes.removals,
         changes.updates,
         positions_,
         changes.discarded_objects,
         frame.is_view_incomplete(),
         frame.view(),
         {frame.withheld_areas().data(), static_cast<std::size_t>(frame.withheld_areas_size())}});
    if (frame.has_private_change()) observer_.handle_private_state(private_state_);
    if (has_inspection_changed && inspection_request == inspection_request_)
      observer_.handle_inspection(inspection_);
    if (frame.has_event_gap()) observer_.handle_event_gap();
    for (const auto& event : frame.events()) observer_.handle_game_event(make_game_event(event));
    for (const proto::ActionResult& result : dropped_results) observer_.handle_result(result);
    for (const proto::ActionResult* result : results) observer_.handle_result(*result);
  }

  [[nodiscard]] std::optional<std::string> accept_login(
      const proto::Frame& frame, std::vector<proto::ActionResult>& dropped_results) {
    if (frame.welcome().character() == 0) return "the first frame has no welcome with a character";
    const proto::Frame::Welcome& welcome = frame.welcome();
    const std::uint64_t next_sequence = welcome.last_action_sequence() + 1;
    if (actions_.empty()) first_sequence_ = next_sequence;
    if (first_sequence_ == 0) return "backlog.first_sequence is 0, but sequences start at 1";
    // The city has lost earlier actions, on which those of the backlog may depend.
    if (first_sequence_ > next_sequence) {
      for (std::size_t index = 0; index < actions_.size(); ++index) {
        proto::ActionResult& result = dropped_results.emplace_back();
        result.set_sequence(first_sequence_ + index);
        result.set_code(proto::RESULT_UNAVAILABLE);
      }
      actions_.clear();
      first_sequence_ = next_sequence;
    }
    state_ = State::logged_in;
    character_ = ObjectId{welcome.character()};
    login_nonce_ = welcome.session().login_nonce();
    if (welcome.max_pending_action_count() != 0) {
      max_action_count_ = welcome.max_pending_action_count();
    }
    move_sequence_ = welcome.last_move_sequence();
    return std::nullopt;
  }

  [[nodiscard]] sdk::UpdateTiming get_update_timing() const {
    return {slot_, 1.0 / std::max(1U, definition_.tick_hz()),
            static_cast<double>(definition_.view().mid_interval_ticks()),
            static_cast<double>(definition_.view().far_interval_ticks()),
            clock_rate_ > 0 ? clock_rate_ : 1};
  }

  bool detect_correction() {
    const PrivateState& state = private_state_;
    const bool has_level =
        correction_detector_.has_reports() &&
        std::ranges::count(definition_.levels(),
                           to_number(get_defined_instance(definition_, state.pose.instance)),
                           &proto::Level::instance) > 0;
    return correction_detector_.detect_correction(
        {state.pose, state.tick, state.last_move_sequence}, has_level);
  }

  // Returns whether the server has set the pose of a character whose latest move is a report.
  bool accept_reposition() {
    const std::uint32_t count = private_state_.controller_state.reposition_count();
    if (std::exchange(reposition_count_, count) == count) return false;
    correction_detector_.discard_reports();
    proto::ToGateway::Move move;
    move.ParseFromArray(latest_move_.data(), static_cast<int>(latest_move_.size()));
    return move.has_position();
  }

  // Returns whether the definition changed.
  bool apply_definition(const proto::Frame& frame) {
    if (!frame.has_definition() && !frame.has_welcome()) return false;
    const proto::WorldDefinition& definition =
        frame.has_definition() ? frame.definition() : frame.welcome().definition();
    if (definition.SerializeAsString() == definition_.SerializeAsString()) return false;
    definition_ = definition;
    return true;
  }

  void apply_private_state(const proto::Frame& frame) {
    slot_ = Slot{frame.slot()};
    clock_rate_ = frame.clock_rate_permille() / 1000.0;
    if (frame.has_own_pose()) private_state_.pose = from_proto(frame.own_pose());
    if (const ViewObject* character = view_.find_object(character_)) {
      private_state_.tick = character->tick;
      private_state_.last_move_sequence = character->last_move_sequence;
      private_state_.last_action_sequence = character->last_action_sequence;
    }
    is_inventory_reset_pending_ |= frame.has_welcome();
    if (!frame.has_private_change()) return;
    if (std::exchange(is_inventory_reset_pending_, false)) private_state_.inventory.clear();
    const proto::Frame::PrivateChange& change = frame.private_change();
    private_state_.balance = change.balance();
    if (!private_state_.controller_state.ParseFromString(change.controller_state())) {
      private_state_.controller_state.Clear();
    }
    apply_item_changes(change.inventory(), last_item_revision_, private_state_.inventory);
    private_state_.is_inventory_complete = !change.inventory().is_incomplete();
  }

  // Returns whether the inspection changed.
  bool apply_private_state_and_inspection(const proto::Frame& frame) {
    if (!frame.has_inspection_change() &&
        !((frame.has_private_change() || frame.has_welcome()) && inspection_.is_accessible)) {
      apply_private_state(frame);
      return false;
    }
    const auto former_contents = list_units(inspection_.contents);
    const bool was_complete = inspection_.is_complete;
    apply_private_state(frame);
    // The contents are still those from the former gateway.
    if (is_inspection_pending_ && inspection_.is_accessible) inspection_.is_complete = false;
    insert_items(std::move(hidden_items_), inspection_.contents);
    const bool is_answer = apply_inspection(frame);
    hidden_items_ = extract_items(private_state_.inventory, inspection_.contents);
    return is_answer || inspection_.is_complete != was_complete ||
           list_units(inspection_.contents) != former_contents;
  }

  // Returns whether the frame has a change for the current request.
  bool apply_inspection(const proto::Frame& frame) {
    const proto::Frame::InspectionChange& change = frame.inspection_change();
    if (!frame.has_inspection_change() || change.request() != inspection_request_) return false;
    if (std::exchange(is_inspection_pending_, false) || !change.is_accessible()) {
      inspection_.contents.clear();
    }
    inspection_.is_accessible = change.is_accessible();
    inspection_.index = LogIndex{frame.index()};
    apply_item_changes(change.contents(), last_item_revision_, inspection_.contents);
    inspection_.is_complete = !change.contents().is_incomplete();
    return true;
  }

  // Removes the actions that have a result, and returns the results that are new.
  std::vector<const proto::ActionResult*> accept_results(const proto::Frame& frame) {
    std::vector<const proto::ActionResult*> results;
    std::uint64_t applied_sequence = frame.welcome().last_action_sequence();
    for (const proto::ActionResult& result : frame.results()) {
      applied_sequence = std::max(applied_sequence, result.sequence());
      if (result.sequence() - first_sequence_ < actions_.size()) results.push_back(&result);
    }
    if (applied_sequence >= first_sequence_) {
      const auto count = std::min(actions_.size(), applied_sequence + 1 - first_sequence_);
      actions_.erase(actions_.begin(), actions_.begin() + static_cast<std::ptrdiff_t>(count));
      first_sequence_ = applied_sequence + 1;
    }
    return results;
  }

  ClientOptions options_;
  std::uint64_t login_nonce_ = 0;
  proto::WorldDefinition definition_;
  sdk::WorldFieldTracker world_fields_;
  Environment& environment_;
  ClientObserver& observer_;
  // Client::prefetch_state loads the members from here on.
  sdk::GatewayPair gateways_;
  State state_ = State::logging_in;
  ObjectId character_{};
  sdk::ViewDecoder view_;
  PrivateState private_state_;
  bool is_inventory_reset_pending_ = false;  // From a welcome until the next private_change.
  double clock_rate_ = 1;
  Slot slot_{};
  std::vector<ShardPosition> positions_;  // The positions of the latest frame.

  std::optional<Posture> posture_;
  sdk::Interpolator interpolator_;
  sdk::CorrectionDetector correction_detector_;
  std::uint32_t reposition_count_ = 0;  // The latest one that the game knows of.
  sdk::InputPacer move_pacer_{/*max_interval=*/200ms};
  sdk::InputPacer action_pacer_{/*max_interval=*/750ms};
  bool has_unsent_move_ = false;
  std::uint64_t move_sequence_ = 0;
  std::uint64_t jump_sequence_ = 0;  // The sequence of the latest move that has requested a jump.
  std::uint64_t heading_sequence_ = 0;  // That of the latest move with a heading.
  // A serialized Move, or empty. A Protobuf object would keep heap blocks until the next move,
  // which would free them with a cache miss each.
  boost::container::small_vector<std::uint8_t, 64> latest_move_;
  std::deque<proto::Action> actions_;  // Without a result, from first_sequence_ on.
  std::uint64_t first_sequence_;
  std::uint64_t unsent_sequence_ = 0;
  std::uint64_t max_action_count_ = UINT64_MAX;
  std::uint64_t last_item_revision_ = 0;
  Inspection inspection_;
  // Inspected items that the inventory has too. They are kept since changes are only differences.
  std::vector<HeldItem> hidden_items_;
  std::uint64_t inspection_request_ = 0;
  bool is_inspection_pending_ = false;
  std::optional<Instant> logout_deadline_;
  bool is_logout_sent_ = false;
};

Client::Client(Environment& environment, ClientOptions options, ClientObserver& observer)
    : session_(std::make_unique<Session>(environment, std::move(options), observer)) {}

Client::~Client() = default;

std::uint64_t Client::send_move(Vector3 velocity_mm_per_s, std::uint16_t heading) {
  proto::ToGateway::Move move;
  *move.mutable_velocity_mm_per_s() = to_proto(velocity_mm_per_s);
  move.set_heading(heading);
  return session_->send_new_move(std::move(move));
}

std::uint64_t Client::send_jump() {
  session_->check_login();
  proto::ToGateway::Move move;
  move.ParseFromArray(session_->latest_move_.data(),
                      static_cast<int>(session_->latest_move_.size()));
  // The latest move's heading may precede a teleport, but an unsaved one must not be lost.
  move.set_keeps_heading(session_->heading_sequence_ <=
                         session_->private_state_.last_move_sequence);
  session_->jump_sequence_ = session_->move_sequence_ + 1;
  return session_->send_new_move(std::move(move));
}

std::uint64_t Client::report_pose(const Pose& pose) {
  proto::ToGateway::Move move;
  *move.mutable_position() = to_proto(pose.position);
  move.set_instance(to_number(pose.instance));
  move.set_heading(pose.heading);
  move.set_reposition_count(session_->reposition_count_);
  const std::uint64_t sequence = session_->send_new_move(std::move(move));
  session_->correction_detector_.add_report(sequence, pose);
  return sequence;
}

std::uint64_t Client::send_action(const proto::Action& action) {
  session_->check_login();
  check_action_size(action);
  if (session_->actions_.size() >= session_->max_action_count_) return 0;
  session_->actions_.push_back(action);
  session_->send_new_actions(session_->environment_.get_time());
  return session_->first_sequence_ + session_->actions_.size() - 1;
}

bool Client::has_unsent_move() const {
  return session_->has_unsent_move_ || !session_->gateways_.has_active_connection();
}

bool Client::has_unsent_action() const {
  return !session_->actions_.empty() &&
         (session_->unsent_sequence_ < session_->first_sequence_ + session_->actions_.size() ||
          !session_->gateways_.has_active_connection());
}

void Client::set_poll_interval(Duration interval) {
  session_->gateways_.set_poll_interval(interval);
}

void Client::set_posture(const proto::Posture& posture) {
  if (posture.animation_state().size() > max_animation_state_byte_count) {
    throw std::runtime_error(fmt::format("animation_state has {} bytes; the limit is {}",
                                         posture.animation_state().size(),
                                         max_animation_state_byte_count));
  }
  session_->posture_ = from_proto(posture);
}

proto::Posture Client::get_posture(ObjectId id) const {
  return to_proto(session_->view_.get_posture(id));
}

void Client::repeat_move() { session_->send_latest_move(); }

void Client::repeat_action(std::uint64_t sequence, const proto::Action& action) {
  session_->check_login();
  session_->transmit_action(sequence, action);
}

void Client::inspect(ObjectId holder) {
  session_->check_login();
  session_->inspection_ = {.holder = holder};
  session_->hidden_items_.clear();
  session_->request_inspection();
}

void Client::logout() {
  if (!is_logged_in()) {
    if (!session_->logout_deadline_)
      session_->logout_deadline_ = session_->environment_.get_time() + logout_timeout;
    session_->gateways_.cancel_login();
  } else if (!session_->logout_deadline_) {
    session_->logout_deadline_ = session_->environment_.get_time() + logout_timeout;
    session_->request_logout();
  }
}

void Client::abort_session() { session_->end_session(SessionEndReason::aborted, ""); }

ActionBacklog Client::export_actions() const {
  return {session_->first_sequence_, {session_->actions_.begin(), session_->actions_.end()}};
}

bool Client::is_logged_in() const { return session_->state_ == Session::State::logged_in; }

ObjectId Client::get_character() const { return session_->character_; }

std::uint64_t Client::get_login_epoch() const { return session_->gateways_.get_login_epoch(); }

std::uint64_t Client::get_login_nonce() const { return session_->login_nonce_; }

const proto::WorldDefinition& Client::get_definition() const { return session_->definition_; }

const proto::Value::Table& Client::get_world_fields() const {
  return session_->world_fields_.get_table();
}

std::string Client::get_active_address() const { return session_->gateways_.get_active_address(); }

std::string Client::get_standby_address() const {
  return session_->gateways_.get_standby_address();
}

std::span<const ViewObject> Client::get_view() const { return session_->view_.get_objects(); }

const ViewObject* Client::find_object(ObjectId id) const { return session_->view_.find_object(id); }

std::optional<DisplayedPose> Client::get_displayed_pose(ObjectId id) const {
  const ViewObject* object = find_object(id);
  if (object == nullptr) return std::nullopt;
  return session_->interpolator_.sample_pose(*object, session_->environment_.get_time(),
                                             session_->get_update_timing());
}

const PrivateState& Client::get_private_state() const { return session_->private_state_; }

const Inspection& Client::get_inspection() const { return session_->inspection_; }

double Client::get_clock_rate() const { return session_->clock_rate_; }

std::uint64_t Client::get_received_byte_count() const {
  return session_->gateways_.get_received_byte_count();
}

void Client::prefetch_state() const {
  prefetch_range(&session_->gateways_, &session_->is_logout_sent_);
}

bool Client::owns_connection(ConnectionId connection) const {
  return session_->gateways_.owns_connection(connection);
}

void Client::handle_connect(ConnectionId connection, const PeerIdentity& /*peer*/) {
  session_->gateways_.handle_connect(connection);
}

void Client::handle_message(ConnectionId connection, std::string_view message) {
  session_->gateways_.handle_message(connection, message);
}

void Client::handle_disconnect(ConnectionId connection) {
  session_->gateways_.handle_disconnect(connection);
}

Instant Client::poll() {
  const Instant logout_deadline = session_->logout_deadline_.value_or(Instant::max());
  const Instant now = session_->environment_.get_time();
  const Instant send_time = is_logged_in() ? session_->send_due_inputs(now) : Instant::max();
  if (!is_finished() && now >= logout_deadline) {
    session_->send_logout(/*is_immediate=*/true);
    session_->end_session(SessionEndReason::logged_out, "the logout was not confirmed in time");
  }
  return is_finished() ? Instant::max()
                       : std::min({logout_deadline, send_time, session_->gateways_.poll()});
}

bool Client::is_finished() const { return session_->state_ == Session::State::ended; }

}  // namespace nimbara
