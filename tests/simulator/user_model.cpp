#include "tests/simulator/user_model.h"

#include "authority/state/account_lookup.h"
#include "game/actions/users.h"
#include "game/transaction/objects.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/player_limits.h"

namespace nimbara {
namespace {

const proto::Value& get_field(const proto::Value& table, const std::string& name) {
  const auto& fields = table.table().fields();
  const auto field = std::ranges::find(fields, name, &proto::Field::name);
  return field == fields.end() ? proto::Value::default_instance() : field->value();
}

class UserModel {
 public:
  explicit UserModel(UserCity& city) : city_(city) {}

  UserModelReport check_city() && {
    read_registrations();
    std::multimap<Instant, const proto::Transaction*> transactions;
    for (const ShardId shard : city_.list_shards()) {
      for (const proto::DumpEntry& entry : city_.get_log(shard).get_dump()) {
        if (entry.verdict() != proto::VERDICT_ACCEPTED) continue;
        for (const auto& transaction : entry.record().session_record().batch().transactions()) {
          transactions.emplace(city_.get_log(shard).get_save_time(LogIndex{entry.index()}),
                               &transaction);
        }
      }
    }
    for (const auto& [time, transaction] : transactions) apply_transaction(*transaction);
    for (const auto& [account, user] : users_) check_final_state(account, user);
    expect(running_commands_.empty(), "{} commands have no outcome", running_commands_.size());
    return std::move(report_);
  }

 private:
  struct User {
    std::set<ObjectId> characters;
    std::set<ObjectId> online_characters;
    std::set<ObjectId> deleted_characters;
    std::int64_t last_ban_sequence = 0;
    std::int64_t last_unban_sequence = 0;
    bool has_confirmed_ban = false;
    bool is_erased = false;     // The account may belong to a new user since.
    bool may_lose_ban = false;  // An erasure had no mark.
    std::set<ObjectId> approved_characters;
  };

  template <typename... Arguments>
  void expect(bool condition, fmt::format_string<Arguments...> violation, Arguments&&... values) {
    if (!condition)
      report_.violations.push_back(fmt::format(violation, std::forward<Arguments>(values)...));
  }

  void read_registrations() {
    Authority directory;
    for (const proto::DumpEntry& entry : city_.get_log().get_dump()) {
      if (!entry.has_record()) continue;
      directory.apply(LogIndex{entry.index()}, entry.record());
      proto::UserRow row;
      row.ParseFromString(entry.record().change_user().row());
      for (const proto::UserRow::Character& character : row.characters()) {
        if (character.is_erased()) marked_characters_.insert(ObjectId{character.id()});
      }
      const std::string& key = entry.record().claim_key().key();
      const std::optional<AccountKey> parsed = parse_account_key(key);
      if (!parsed || entry.verdict() != proto::VERDICT_ACCEPTED) continue;
      const ObjectId id = directory.find_key_owner(key);
      users_[accounts_[id] = parsed->account].characters.insert(id);
    }
  }

  void apply_transaction(const proto::Transaction& transaction) {
    for (const proto::Operation& operation : transaction.operations()) {
      if (!accounts_.contains(ObjectId{transaction.actor()})) break;
      if (operation.has_change_login()) change_login(operation.change_login(), transaction);
      if (operation.has_release_key()) ++report_.erasure_count;
    }
    if (accounts_.contains(ObjectId{transaction.actor()})) check_replacement(transaction);
    for (const proto::Event& event : transaction.events()) {
      proto::Value payload;
      payload.ParseFromString(event.payload());
      if (event.name() == "staff_action") start_command(payload);
      if (event.name() == "staff_outcome") finish_command(payload);
      if (event.name() != "character_deletion") continue;
      const ObjectId id{transaction.actor()};
      User& user = users_.at(accounts_.at(id));
      user.deleted_characters.insert(id);
      ++report_.deletion_count;
      expect(!user.online_characters.contains(id), "online character {} is deleted", to_number(id));
      expect(user.is_erased || user.deleted_characters.size() < user.characters.size(),
             "the last character {} is deleted", to_number(id));
    }
    // A character saves an `undelete` before its outcome.
    const ObjectId actor{transaction.actor()};
    for (const proto::Operation& operation : transaction.operations()) {
      proto::ControllerState state;
      if (operation.update().has_controller_state() && undeletion_counts_[actor] > 0 &&
          state.ParseFromString(operation.update().controller_state()) &&
          !game::is_deleted(state.user())) {
        report_.undeletion_count += users_.at(accounts_.at(actor)).deleted_characters.erase(actor);
      }
    }
  }

  // A login ends another character's session only after its trial, which has no other effect.
  void check_replacement(const proto::Transaction& transaction) {
    const ObjectId id{transaction.actor()};
    User& user = users_.at(accounts_.at(id));
    const bool has_login = std::ranges::any_of(transaction.operations(), [](const auto& operation) {
      return operation.change_login().nonce() != 0;
    });
    expect(has_login ||
               std::ranges::count(transaction.events(), "login_check", &proto::Event::name) == 0,
           "before_login of character {} has an effect without a login", to_number(id));
    for (const proto::Operation& operation : transaction.operations()) {
      proto::ControllerState state;
      if (!operation.update().has_controller_state() ||
          ObjectId{operation.update().object()} != id ||
          !state.ParseFromString(operation.update().controller_state())) {
        continue;
      }
      const proto::UserState previous = std::exchange(user_states_[id], state.user());
      if (previous.approved_nonce() != state.user().approved_nonce())
        user.approved_characters.insert(id);
      // A login also records that it has replaced a session of its own character.
      if (has_login || previous.replaced_login_epoch() == state.user().replaced_login_epoch())
        continue;
      ++report_.replacement_count;
      expect(user.approved_characters.size() > user.approved_characters.count(id),
             "the session of character {} is replaced without an approved login", to_number(id));
    }
  }

  void change_login(const proto::Operation::ChangeLogin& change,
                    const proto::Transaction& transaction) {
    const ObjectId id{change.character()};
    User& user = users_.at(accounts_.at(id));
    const bool was_online = user.online_characters.erase(id) > 0;
    if (was_online && transaction.action() == "copy_user") ++report_.banned_session_count;
    if (change.nonce() == 0) return;
    ++report_.login_count;
    user.online_characters.insert(id);
    expect(!user.deleted_characters.contains(id), "deleted character {} logs in", to_number(id));
    expect(user.may_lose_ban || !user.has_confirmed_ban,
           "character {} logs in after a confirmed ban", to_number(id));
    if (user.is_erased) return;
    expect(user.online_characters.size() <= get_max_online_character_count(limits_),
           "character {} exceeds max_online_character_count", to_number(id));
  }

  void start_command(const proto::Value& payload) {
    const ObjectId target{get_field(payload, "target").object()};
    const std::int64_t sequence = get_field(payload, "action_sequence").integer();
    const std::string& command = get_field(payload, "command").text();
    running_commands_.insert(sequence);
    if (command == "allowlist") return;  // It names an account instead of a target.
    User& user = users_.at(accounts_.at(target));
    if (command == "ban") user.last_ban_sequence = sequence;
    if (command == "erase") {
      const bool is_marked = get_field(payload, "reason").text() == marked_erasure_reason;
      user.is_erased = true;
      user.may_lose_ban |= !is_marked;
      if (is_marked) ++report_.marked_erasure_count;
    }
    if (command == "undelete") ++undeletion_counts_[target];
    if (command != "unban") return;
    user.last_unban_sequence = sequence;
    user.has_confirmed_ban = false;
  }

  void finish_command(const proto::Value& payload) {
    const ObjectId target{get_field(payload, "target").object()};
    const std::int64_t sequence = get_field(payload, "action_sequence").integer();
    const std::string& command = get_field(payload, "command").text();
    User& user = users_.at(accounts_.at(target));
    expect(running_commands_.erase(sequence) == 1, "command {} has a second outcome", sequence);
    expect(command != "allowlist" || get_field(payload, "result").integer() == proto::RESULT_OK,
           "allowlist {} fails", sequence);
    if (command == "undelete") --undeletion_counts_[target];
    if (command != "ban" || user.may_lose_ban) return;
    const bool is_confirmed = get_field(payload, "result").integer() == proto::RESULT_OK;
    expect(is_confirmed || marked_characters_.contains(target), "ban {} fails", sequence);
    if (!is_confirmed || user.last_unban_sequence > sequence) return;
    user.has_confirmed_ban = true;
    ++report_.confirmed_ban_count;
    expect(user.online_characters.empty(), "ban {} is confirmed while its user is online",
           sequence);
  }

  void check_final_state(const std::string& account, const User& user) {
    const AccountState state = read_account(city_.get_leader_state({}).get_state(), account);
    const UserTable& table = city_.get_leader_state({}).get_metadata().users;
    expect(state.is_row_complete(), "the row of {} lacks a character", account);
    expect(user.may_lose_ban || !user.has_confirmed_ban ||
               state.row.access().ban_expiry_wall_time_us() != 0,
           "{} has lost a confirmed ban", account);
    std::size_t undeleted_count = 0;
    for (const ObjectId id : user.characters) {
      const Object character = city_.find_character(id);
      expect(character.data->unique_key().empty() == (table.find_user(id) == ObjectId{}),
             "character {} has either a key or a row", to_number(id));
      if (user.is_erased) continue;
      const proto::ControllerState copy = game::get_controller_state(*character.data);
      const bool is_deleted = user.deleted_characters.contains(id);
      const auto row_character =
          std::ranges::find(state.row.characters(), to_number(id), &proto::UserRow::Character::id);
      expect(game::is_deleted(copy.user()) == is_deleted &&
                 row_character != state.row.characters().end() &&
                 (row_character->deletion_wall_time_us() != 0) == is_deleted,
             "character {} or its row has another deletion than the model", to_number(id));
      for (const proto::Access& access : {copy.access(), state.row.access()}) {
        expect((access.ban_expiry_wall_time_us() != 0) ==
                   (user.last_ban_sequence > user.last_unban_sequence),
               "character {} or its row has another ban than the model", to_number(id));
      }
      if (!is_deleted) ++undeleted_count;
    }
    expect(user.is_erased ||
               (undeleted_count >= 1 && undeleted_count <= get_max_character_count(limits_)),
           "{} has {} undeleted characters", account, undeleted_count);
  }

  UserCity& city_;
  proto::PlayerLimits limits_ =
      city_.get_leader_state({}).get_metadata().definition->player_limits();
  std::map<ObjectId, std::string> accounts_;
  std::map<std::string, User> users_;
  std::map<ObjectId, proto::UserState> user_states_;  // The latest saved ones.
  std::set<ObjectId> marked_characters_;              // At any time of the run.
  std::set<std::int64_t> running_commands_;           // By action sequence.
  std::map<ObjectId, int> undeletion_counts_;         // The commands without an outcome.
  UserModelReport report_;
};

}  // namespace

UserModelReport check_user_model(UserCity& city) { return UserModel(city).check_city(); }

}  // namespace nimbara
