#include "etcd/etcd_client.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <filesystem>
#include <random>

#include "support/memory_store.h"
#include "support/test_authority.h"
#include "system/child_process.h"

namespace vmesh::control {
namespace {

namespace fs = std::filesystem;
using boost::asio::ip::tcp;

constexpr std::size_t kMemberCount = 3;
constexpr Duration kRecoveryTimeout = 60s;

// Runs three real etcd members on free loopback ports.
class EtcdClientTest : public testing::Test {
 protected:
  void SetUp() override {
    std::vector<std::uint16_t> ports;
    {
      std::vector<tcp::acceptor> acceptors;
      while (ports.size() < 2 * kMemberCount) {
        acceptors.emplace_back(io_context,
                               tcp::endpoint(boost::asio::ip::address_v4::loopback(), 0));
        ports.push_back(acceptors.back().local_endpoint().port());
      }
    }
    const auto format_url = [&](std::size_t index) {
      return fmt::format("https://127.0.0.1:{}", ports[index]);
    };
    const std::string peers =
        fmt::format("0={},1={},2={}", format_url(3), format_url(4), format_url(5));
    for (std::size_t index = 0; index < kMemberCount; ++index) {
      endpoints.push_back({"127.0.0.1", ports[index]});
      std::vector<std::string> argv{
          "/usr/bin/etcd",
          fmt::format("--name={}", index),
          fmt::format("--data-dir={}/{}", directory.string(), index),
          "--listen-client-urls=" + format_url(index),
          "--advertise-client-urls=" + format_url(index),
          "--listen-peer-urls=" + format_url(kMemberCount + index),
          "--initial-advertise-peer-urls=" + format_url(kMemberCount + index),
          "--initial-cluster=" + peers,
          "--pre-vote",
          "--logger=zap",
          "--log-outputs=/dev/null"};
      std::ranges::copy(security::create_etcd_tls_flags(
                            test::get_test_authority().issue_files(security::Role::kEtcd, "etcd")),
                        std::back_inserter(argv));
      members[index] = std::make_unique<ChildProcess>(argv);
    }
    client = std::make_unique<EtcdClient>(
        io_context, "127.0.0.1", endpoints,
        std::make_shared<security::MutualTlsContext>(
            test::get_test_authority().issue_files(security::Role::kController, "controller"),
            security::TrustDomain::kEtcd));
    ASSERT_EQ(read_until_success().revision, 1);
  }
  void TearDown() override {
    members = {};
    fs::remove_all(directory);
  }

  template <typename Result, typename Start>
  Result wait_for_result(const Start& start) {
    std::vector<Result> results;
    start([&](Result result) { results.push_back(std::move(result)); });
    io_context.restart();
    while (results.empty()) io_context.run_one();
    return results.front();
  }
  StoreReadResult execute(const StoreRead& read) {
    return wait_for_result<StoreReadResult>(
        [&](auto callback) { client->read_entries(read, callback); });
  }
  StoreWriteResult execute(const StoreWrite& write) {
    return wait_for_result<StoreWriteResult>(
        [&](auto callback) { client->write_entry(write, callback); });
  }
  // Returns the writes after `after_revision`, once they reach `revision` or are compacted. As a
  // controller does, it continues a watch that a change of the selected member has ended.
  StoreWatchResult watch_until(Revision after_revision, Revision revision) {
    const auto all = std::make_shared<StoreWatchResult>(StoreWatchResult{.error = "not started"});
    const auto get_revision = [&] {
      return all->entries.empty() ? after_revision : all->entries.back().revision;
    };
    const MonotonicTime deadline = MonotonicClock::now() + kRecoveryTimeout;
    while (get_revision() < revision && !all->is_compacted && MonotonicClock::now() < deadline) {
      if (!std::exchange(all->error, {}).empty()) {
        client->watch_entries({1, get_revision()}, [all](StoreWatchResult result) {
          result.entries.insert(result.entries.begin(), all->entries.begin(), all->entries.end());
          *all = std::move(result);
        });
      }
      io_context.restart();
      io_context.run_one_for(1s);
    }
    return *all;
  }
  EtcdClient::Response call_method(std::string_view method, const nlohmann::json& body) {
    return wait_for_result<EtcdClient::Response>([&](auto callback) {
      client->call_method(endpoints.front(), method, body, kRecoveryTimeout, callback);
    });
  }
  StoreReadResult read_until_success() {
    const MonotonicTime deadline = MonotonicClock::now() + kRecoveryTimeout;
    while (true) {
      StoreReadResult result = execute(StoreRead{.is_full = true});
      if (result.error.empty() || MonotonicClock::now() > deadline) return result;
      io_context.restart();
      io_context.run_for(50ms);
    }
  }
  [[nodiscard]] ChildProcess& find_selected_member() {
    const auto response = wait_for_result<EtcdClient::Response>(
        [&](auto callback) { client->read_revision(callback); });
    return *members.at(std::ranges::find(endpoints, response.endpoint) - endpoints.begin());
  }

  fs::path directory = fs::temp_directory_path() / fmt::format("vmesh-etcd-test-{}", ::getpid());
  boost::asio::io_context io_context;
  std::array<std::unique_ptr<ChildProcess>, kMemberCount> members;
  std::vector<net::HttpAddress> endpoints;
  std::unique_ptr<EtcdClient> client;
};

TEST_F(EtcdClientTest, AgreesWithMemoryStoreOnRandomOperations) {
  MemoryStore expected_store;
  std::mt19937_64 random(1);
  for (int step = 0; step < 100; ++step) {
    StoreWrite write{.key = fmt::format("channels/{}", random() % 5),
                     .value = std::string(random() % 5, static_cast<char>(random()))};
    if (random() % 6 == 0) write.key = kEraKey;
    const auto era = expected_store.get_entries().find(std::string(kEraKey));
    if (era != expected_store.get_entries().end() && random() % 8 != 0) {
      write.era_revision = era->second.revision;
    }
    write.newest_key = fmt::format("channels/{}", random() % 5);
    if (random() % 3 == 0) write.newest_revision = random() % expected_store.get_revision();
    const auto entry = expected_store.get_entries().find(write.key);
    if (entry != expected_store.get_entries().end())
      write.expected_revision = entry->second.revision;
    if (random() % 3 == 0) write.expected_revision = random() % expected_store.get_revision();
    ASSERT_EQ(execute(write).revision, expected_store.execute(write).revision);

    const StoreRead read{.is_full = random() % 2 == 0};
    const StoreReadResult actual = execute(read);
    const StoreReadResult expected = expected_store.execute(read);
    EXPECT_NE(actual.store_id, 0);
    ASSERT_EQ(actual.revision, expected.revision) << actual.error;
    EXPECT_EQ(actual.entries, expected.entries);
  }
  StoreWatch watch{.after_revision = 3};
  const StoreWatchResult actual = watch_until(watch.after_revision, expected_store.get_revision());
  EXPECT_EQ(actual.entries, expected_store.advance_watch(watch).entries);
}

TEST_F(EtcdClientTest, DistinguishesConflictFromRefusalForLackOfSpace) {
  EXPECT_TRUE(execute(StoreWrite{.key = "key", .expected_revision = 7}).is_conflict);
  ASSERT_EQ(call_method("maintenance/alarm",
                        {{"action", "ACTIVATE"}, {"memberID", "1"}, {"alarm", "NOSPACE"}})
                .error,
            "");
  const StoreWriteResult result = execute(StoreWrite{.key = "key"});
  EXPECT_FALSE(result.is_conflict);
  EXPECT_NE(result.refusal.find("space exceeded"), std::string::npos) << result.refusal;
}

TEST_F(EtcdClientTest, ReadsEntriesOfSeveralPages) {
  constexpr std::size_t kEntryCount = 2500;
  const std::string digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwx";
  for (const char first : digits) {
    nlohmann::json puts;
    for (const char second : digits) {
      // The base64 of "/vmesh/v1/ke" and three more bytes.
      puts.push_back(
          {{"request_put", {{"key", fmt::format("L3ZtZXNoL3YxL2tlQQ{}{}", first, second)}}}});
    }
    ASSERT_EQ(call_method("kv/txn", {{"success", puts}}).error, "");
  }
  EXPECT_EQ(execute(StoreRead{.is_full = true}).entries.size(), kEntryCount);
  EXPECT_EQ(watch_until(2, 1 + digits.size()).entries.size(), kEntryCount - digits.size());
}

TEST_F(EtcdClientTest, WatchesDeletionsAndForeignKeysAndReportsCompaction) {
  ASSERT_EQ(execute(StoreWrite{.key = "ke", .value = "value"}).revision, 2);
  ASSERT_EQ(call_method("kv/put", {{"key", "b3RoZXI="}}).error, "");
  ASSERT_EQ(call_method("kv/deleterange", {{"key", "L3ZtZXNoL3YxL2tl"}}).error, "");
  EXPECT_EQ(watch_until(1, 4).entries,
            (std::vector<StoreEntry>{{"ke", "value", 2}, {"", "", 3}, {"ke", "", 4, true}}));

  ASSERT_EQ(call_method("kv/compaction", {{"revision", "4"}, {"physical", true}}).error, "");
  ASSERT_EQ(read_until_success().revision, 4);  // The selected member has applied the compaction.
  EXPECT_TRUE(watch_until(1, 4).is_compacted);
}

TEST_F(EtcdClientTest, EndsWatchWhenItsMemberExits) {
  std::vector<StoreWatchResult> results;
  client->watch_entries({1, 1},
                        [&](StoreWatchResult result) { results.push_back(std::move(result)); });
  io_context.restart();
  while (results.empty()) io_context.run_one();
  members = {};
  while (results.back().error.empty() && io_context.run_one_for(kRecoveryTimeout) != 0) {
  }
  EXPECT_NE(results.back().error, "");
}

// A signal takes effect later, so this waits until the child has stopped.
void pause_process(pid_t pid) {
  ::kill(pid, SIGSTOP);
  siginfo_t info{};
  ASSERT_EQ(::waitid(P_PID, pid, &info, WSTOPPED | WNOWAIT), 0);
}

TEST_F(EtcdClientTest, FailsOverFromPausedMemberAndFailsWithoutQuorum) {
  ASSERT_EQ(execute(StoreWrite{.key = "key", .value = "value"}).revision, 2);
  pause_process(find_selected_member().get_pid());
  EXPECT_EQ(read_until_success().entries, (std::vector<StoreEntry>{{"key", "value", 2}}));

  const ChildProcess* survivor = &find_selected_member();
  for (const auto& member : members) {
    if (member.get() == survivor) continue;
    pause_process(member->get_pid());
  }
  EXPECT_EQ(execute(StoreWrite{.key = "other"}).revision, 0);
  EXPECT_NE(execute(StoreRead{}).error, "");
}

}  // namespace
}  // namespace vmesh::control
