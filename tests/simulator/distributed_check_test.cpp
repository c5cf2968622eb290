// Checks the evidence of random runs with several shards in parts, also after corrupting it.
#include "tests/simulator/random_run.h"
#include "tests/simulator/simulated_city.h"
#include "tests/support/check_in_parts.h"
#include "tests/support/error_matchers.h"
#include "tools/checker/evidence/findings.h"
#include "tools/history/view_log.h"

namespace nimbara::bench {
namespace {

struct RunEvidence {
  History history;
  std::vector<std::vector<proto::DumpEntry>> logs;  // By shard.

  [[nodiscard]] DumpFactory get_dump_factory() const {
    return [this] {
      std::vector<DumpStream> dumps;
      std::ranges::transform(logs, std::back_inserter(dumps), make_dump_stream);
      return dumps;
    };
  }
};

// The harness lists one fault of a node and a gateway, so most of the real ones violate promises
// about time. Both checks must count those violations equally.
RunEvidence record_run(std::uint64_t seed) {
  RunEvidence evidence;
  std::ignore = simulate_random_run(seed, /*has_users=*/false, [&](SimulatedCity& city) {
    city.observe_history = [&](const History& history) {
      evidence.history = history;
      for (const ShardId shard : city.list_shards())
        evidence.logs.push_back(city.get_log(shard).make_timed_dump());
      HarnessRecord& harness = evidence.history.harness;
      harness.drain_end_time = city.cluster.get_scheduler().get_time();
      harness.load_end_time = harness.drain_end_time - 1s;
      harness.load_start_time = harness.load_end_time - 10s;
    };
  });
  if (evidence.logs.empty()) throw std::runtime_error("the run's log observers found a violation");
  HarnessRecord& harness = evidence.history.harness;
  // Such a run has no common clock, like a rehearsal.
  harness.leader_samples.resize(1);
  const auto session = std::ranges::find_if(
      evidence.logs.back(), [](const auto& entry) { return entry.record().has_open_session(); });
  harness.faults = {
      {.name = "pause",
       .type = FaultAction::pause,
       .targets = {{Role::simulation, 0, session->record().open_session().node_name()},
                   {Role::gateway, 0}},
       .start_time = harness.load_start_time + 2s,
       .end_time = harness.load_start_time + 3s}};
  harness.zones["center"] = {{{}, to_quanta(50)}};
  return evidence;
}

// Has the seeds with 2 and 4 shards.
class DistributedCheckTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(DistributedCheckTest, AgreesWithOneProcess) {
  const RunEvidence evidence = record_run(GetParam());
  ASSERT_GT(evidence.logs.size(), 1U);
  const Report report = check_both_ways({}, evidence.history, evidence.get_dump_factory());
  EXPECT_GT(report.metrics.at("district_crossing_count"), 0);
  EXPECT_TRUE(report.metrics.contains("view_completeness_all_samples"));
  EXPECT_TRUE(report.metrics.contains("observer_latency_p99_ms_all_samples"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DistributedCheckTest, testing::Values(1, 2, 4, 5, 7, 14));

class CorruptionTest : public testing::Test {
 protected:
  // Expects more violations of `promise` once `corrupt` has changed the first run with four shards
  // for which it returns true.
  static void expect_violation(Promise promise, const std::function<bool(RunEvidence&)>& corrupt) {
    const auto count_violations = [&](const Report& report) {
      return report.promises.at(to_number(promise) - 1).violation_count;
    };
    for (std::uint64_t seed = 2; seed < 60; seed += 3) {
      const RunEvidence original = record_run(seed);
      RunEvidence evidence = original;
      if (!corrupt(evidence)) continue;
      MemoryExchange exchange;
      EXPECT_GT(count_violations(
                    check_in_parts({}, evidence.history, evidence.get_dump_factory(), exchange)),
                count_violations(check_run({}, original.history, original.get_dump_factory()())));
      return;
    }
    FAIL() << "no run can have the corruption";
  }

  // Applies `corrupt` to every accepted entry, and returns whether it has changed one.
  static bool corrupt_entries(RunEvidence& evidence,
                              const std::function<bool(proto::DumpEntry&)>& corrupt) {
    bool is_corrupted = false;
    for (proto::DumpEntry& entry : evidence.logs.back())
      is_corrupted |= entry.verdict() == proto::VERDICT_ACCEPTED && corrupt(entry);
    return is_corrupted;
  }

  static void expect_message_violation(const std::function<bool(proto::Message&)>& corrupt) {
    expect_violation(Promise::no_duplicate, [&](RunEvidence& evidence) {
      return corrupt_entries(evidence, [&](proto::DumpEntry& entry) {
        if (!entry.record().has_import_entries()) return false;
        return std::ranges::any_of(
            *entry.mutable_record()->mutable_import_entries()->mutable_messages(),
            [&](proto::ForwardedMessage& forwarded) {
              return forwarded.has_message() && corrupt(*forwarded.mutable_message());
            });
      });
    });
  }

  static void expect_import_violation(Promise promise,
                                      const std::function<void(proto::Object&)>& corrupt) {
    expect_violation(promise, [&](RunEvidence& evidence) {
      return corrupt_entries(evidence, [&](proto::DumpEntry& entry) {
        if (entry.record().import_entries().groups().empty() || entry.grants().empty())
          return false;
        for (auto& group : *entry.mutable_record()->mutable_import_entries()->mutable_groups())
          corrupt(*group.mutable_objects(0));
        return true;
      });
    });
  }
};

TEST_F(CorruptionTest, FindsCashThatAnImportCreates) {
  expect_import_violation(Promise::item_conservation, [](proto::Object& root) {
    root.mutable_data()->set_balance(root.data().balance() + 1);
  });
}

// Only the source's part knows the position.
TEST_F(CorruptionTest, FindsImportAtAnotherPosition) {
  expect_import_violation(Promise::item_conservation, [](proto::Object& root) {
    root.mutable_pose()->mutable_position()->set_z(root.pose().position().z() + 1);
  });
}

TEST_F(CorruptionTest, FindsImportWithoutSeal) {
  expect_import_violation(Promise::no_duplicate,
                          [](proto::Object& root) { root.set_epoch(root.epoch() + 1'000); });
}

TEST_F(CorruptionTest, FindsChangedPayment) {
  expect_message_violation([](proto::Message& message) {
    if (message.amount() > 0) message.set_amount(message.amount() + 1);
    return message.amount() > 0;
  });
}

TEST_F(CorruptionTest, FindsItemThatALoanDuplicates) {
  expect_message_violation([](proto::Message& message) {
    if (!message.has_loan() || message.items().empty()) return false;
    *message.add_items() = proto::Object(message.items(0));
    return true;
  });
}

TEST_F(CorruptionTest, FindsLostMovement) {
  expect_violation(Promise::exact_replay, [](RunEvidence& evidence) {
    return corrupt_entries(evidence, [](proto::DumpEntry& entry) {
      if (entry.record().session_record().batch().movement().empty()) return false;
      entry.mutable_record()->mutable_session_record()->mutable_batch()->clear_movement();
      return true;
    });
  });
}

TEST_F(CorruptionTest, FindsActionThatAppliesTwice) {
  expect_violation(Promise::no_duplicate, [](RunEvidence& evidence) {
    return corrupt_entries(evidence, [](proto::DumpEntry& entry) {
      const auto& transactions = entry.record().session_record().batch().transactions();
      if (transactions.empty() || transactions.rbegin()->action_sequence() == 0) return false;
      const proto::Transaction copy = *transactions.rbegin();
      *entry.mutable_record()->mutable_session_record()->mutable_batch()->add_transactions() = copy;
      return true;
    });
  });
}

TEST_F(CorruptionTest, FindsTruncatedLog) {
  expect_violation(Promise::crash_survival, [](RunEvidence& evidence) {
    evidence.logs.back().resize(evidence.logs.back().size() / 2);
    return true;
  });
}

TEST_F(CorruptionTest, FindsWrongResult) {
  expect_violation(Promise::crash_survival, [](RunEvidence& evidence) {
    std::deque<ReceivedResult>& results = evidence.history.clients.back().results;
    if (!results.empty()) ++results.back().code;
    return !results.empty();
  });
}

TEST_F(CorruptionTest, FindsWrongFinalBalance) {
  expect_violation(Promise::item_conservation, [](RunEvidence& evidence) {
    std::deque<PrivateUpdate>& updates = evidence.history.clients.at(1).private_updates;
    if (!updates.empty()) ++updates.back().balance;
    return !updates.empty();
  });
}

TEST_F(CorruptionTest, FindsWrongStateInViewLog) {
  expect_violation(Promise::tick_order, [](RunEvidence& evidence) {
    ClientHistory& client = evidence.history.clients.at(2);
    if (!client.is_sampled || client.own_updates.empty()) return false;
    ObservedState state = client.own_updates.back().state;
    state.position.z += to_quanta(1);
    ViewLogWriter writer;
    writer.write_frame(client.own_updates.back().time);
    writer.write_update(state);
    client.view_chunks = std::move(writer).take_chunks();
    return true;
  });
}

TEST_F(CorruptionTest, RefusesMissingClient) {
  RunEvidence evidence = record_run(2);
  const ObjectId character = evidence.history.clients.back().character;
  evidence.history.clients.pop_back();
  MemoryExchange exchange;
  EXPECT_THAT(
      [&] {
        check_in_parts({}, evidence.history, evidence.get_dump_factory(), exchange, {character});
      },
      throws_error_containing("is in 0 of the histories"));
}

TEST_F(CorruptionTest, RefusesDamagedMessageOfEachTopic) {
  class DamagingExchange : public MemoryExchange {
   public:
    std::string topic;
    void send_message(const std::string& name, std::string_view bytes) override {
      std::string copy(bytes);
      if (name.ends_with(topic)) copy.back() ^= 1;
      MemoryExchange::send_message(name, copy);
    }
  };
  const RunEvidence evidence = record_run(2);
  for (const char* topic :
       {"outline", "clients", "announcement", "versions", "tables", "objects", "result"}) {
    DamagingExchange exchange;
    exchange.topic = topic;
    EXPECT_THAT(
        [&] { check_in_parts({}, evidence.history, evidence.get_dump_factory(), exchange); },
        throws_error_containing(std::string(topic) + ": it is truncated or malformed"));
  }
}

}  // namespace
}  // namespace nimbara::bench
