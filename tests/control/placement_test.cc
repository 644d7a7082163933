#include "control/placement.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "control/channel_request.h"
#include "control/cluster_state.h"
#include "control/repair.h"
#include "control/test_cluster.h"
#include "core/channel.h"

namespace vmesh::control {
namespace {

constexpr double kBudgetCores = 3;
constexpr double kDecoderCores = 0.24;

// Measures a placement from the channel records alone, without LoadModel's counters.
struct Spread {
  int max_takeover_count = 0;       // From one cabinet to one cabinet.
  int max_bound_excess = -1000;     // Of that count over P17's bound.
  int max_encoder_excess = -1000;   // The same without source renditions.
  int max_node_takeover_count = 0;  // From one cabinet to one node.
  double max_cores = 0;
  double max_cores_after_loss = 0;
  int off_slot_count = 0;
  int decoder_count = 0;
};

class Fleet {
 public:
  Fleet(int cabinet_count, int cabinet_size, std::uint64_t seed = 1)
      : cabinet_count_(cabinet_count), cabinet_size_(cabinet_size), random_(seed) {
    for (int cabinet = 1; cabinet <= cabinet_count; ++cabinet) {
      set_cabinet(cabinet, NodeHealth::kHealthy);
    }
  }

  void set_cabinet(int cabinet, NodeHealth health, bool disk_unavailable = false) {
    for (int number = 1; number <= cabinet_size_; ++number) {
      model.set_node(create_node_info(cabinet, number), health, disk_unavailable);
    }
  }

  bool add_channels(int count, std::string_view codec = "synthetic") {
    for (int index = 0; index < count; ++index) {
      pb::ChannelRecord& record = records.emplace_back();
      *record.mutable_config() = parse_channel_request(
          fmt::format(R"({{"channel": "{}", "codec": "{}"}})", records.size(), codec));
      record.mutable_config()->set_id(random_());
      if (!place_channel(model, record)) return false;
    }
    return true;
  }

  // Reports the first candidate that is not down as each rendition's holder.
  [[nodiscard]] ChannelReports report_holders() const {
    ChannelReports reports;
    for (const pb::ChannelRecord& record : records) {
      pb::PrimaryReport report;
      report.set_channel_id(record.config().id());
      for (const pb::RenditionConfig& rendition : record.config().renditions()) {
        report.set_log_number(report.log_number() + 1);
        const bool is_down = model.get_health(rendition.candidates(0)) == NodeHealth::kDown;
        reports.add_primary(rendition.candidates(is_down ? 1 : 0), report, {});
      }
    }
    return reports;
  }

  // Runs one pass of candidate repair and rebalancing. Returns the number of steps.
  int repair_candidates() {
    const ChannelReports reports = report_holders();
    int step_count = 0;
    for (pb::ChannelRecord& record : records) {
      if (update_candidates(record, model, reports)) ++step_count;
      for (LogNumber number = kSourceLog; number < get_log_count(record.config()); ++number) {
        if (!rebalance_standby(record, number, model, reports)) continue;
        model.set_channel(record);
        ++step_count;
      }
    }
    return step_count;
  }

  [[nodiscard]] Spread measure_spread(int lost_cabinet_count = 0) const {
    Spread spread;
    std::map<NodeId, double> cores;
    std::map<std::string, int> primary_counts;
    std::map<std::string, int> encoder_counts;
    std::map<std::pair<std::string, std::string>, int> pair_counts;
    std::map<std::pair<std::string, std::string>, int> encoder_pair_counts;
    std::map<std::pair<std::string, NodeId>, std::pair<int, double>> node_takeovers;
    for (const pb::ChannelRecord& record : records) {
      EXPECT_EQ(count_cabinets(record.config().membership().replicas()), 3);
      std::set<NodeId> decoding_ids;
      for (const pb::RenditionConfig& rendition : record.config().renditions()) {
        EXPECT_EQ(count_cabinets(rendition.candidates()), 3);
        const std::string cabinet = get_cabinet(rendition.candidates(0));
        const double cost = rendition.cpu_us_per_frame() * 30e-6;
        cores[rendition.candidates(0)] += cost;
        if (rendition.width() != 0 && !decoding_ids.insert(rendition.candidates(0)).second) {
          cores[rendition.candidates(0)] -= kDecoderCores;
        }
        ++primary_counts[cabinet];
        ++pair_counts[{cabinet, get_cabinet(rendition.candidates(1))}];
        if (cost > 0) {
          ++encoder_counts[cabinet];
          ++encoder_pair_counts[{cabinet, get_cabinet(rendition.candidates(1))}];
        }
        ++node_takeovers[{cabinet, rendition.candidates(1)}].first;
        node_takeovers[{cabinet, rendition.candidates(1)}].second += cost;
        for (const NodeId& id : rendition.candidates()) {
          if (model.find_node(id)->slot != record.config().slot()) ++spread.off_slot_count;
        }
      }
      spread.decoder_count += static_cast<int>(decoding_ids.size());
    }
    const auto compute_bound = [&](int total_count) {
      const double share = total_count / (cabinet_count_ - lost_cabinet_count - 1.0);
      return static_cast<int>(std::ceil(1.5 * share)) + 1;
    };
    for (const auto& [cabinets, count] : encoder_pair_counts) {
      spread.max_encoder_excess = std::max(spread.max_encoder_excess,
                                           count - compute_bound(encoder_counts[cabinets.first]));
    }
    for (const auto& [cabinets, count] : pair_counts) {
      const int bound = compute_bound(primary_counts[cabinets.first]);
      spread.max_takeover_count = std::max(spread.max_takeover_count, count);
      spread.max_bound_excess = std::max(spread.max_bound_excess, count - bound);
    }
    for (const auto& [id, load] : cores) spread.max_cores = std::max(spread.max_cores, load);
    for (const auto& [key, takeover] : node_takeovers) {
      spread.max_node_takeover_count = std::max(spread.max_node_takeover_count, takeover.first);
      spread.max_cores_after_loss =
          std::max(spread.max_cores_after_loss, cores[key.second] + takeover.second);
    }
    return spread;
  }

  LoadModel model;
  std::vector<pb::ChannelRecord> records;

 private:
  int cabinet_count_;
  int cabinet_size_;
  std::mt19937_64 random_;
};

TEST(PlacementTest, SpreadsTakeoversOfThousandNodesEvenly) {
  Fleet fleet(25, 40);
  ASSERT_TRUE(fleet.add_channels(1250));
  const Spread spread = fleet.measure_spread();
  EXPECT_LE(spread.max_bound_excess, 0);
  EXPECT_EQ(spread.max_node_takeover_count, 1);
  EXPECT_LE(spread.max_cores_after_loss, kBudgetCores);
  EXPECT_LE(spread.off_slot_count, 1250 * 12 / 100);
  // A node that gets a second ladder passes its costliest takeovers on, once.
  EXPECT_LE(fleet.repair_candidates(), 1250 / 4);
  EXPECT_EQ(fleet.repair_candidates(), 0);
  EXPECT_LE(fleet.measure_spread().max_cores_after_loss, 0.7 * kBudgetCores);
}

TEST(PlacementTest, GivesSlowHostsNoNewRoleUntilOthersAreFull) {
  Fleet fleet(6, 2);
  const NodeId slow_id = create_node_info(1, 1).id();
  fleet.model.set_slow(slow_id, true);
  ASSERT_TRUE(fleet.add_channels(6));
  const LoadModel::Node& node = *fleet.model.find_node(slow_id);
  EXPECT_EQ(node.replica_count + node.standby_count + node.loads[Basis::kAll].primary_load, 0);
  for (const pb::ChannelRecord& record : fleet.records) {
    const NodeId& old_member = record.config().membership().replicas(0);
    EXPECT_NE(choose_replacement_replica(fleet.model, record, old_member, {}), slow_id);
  }

  ASSERT_TRUE(fleet.add_channels(28));
  EXPECT_GT(node.loads[Basis::kAll].primary_load, 0);
}

TEST(PlacementTest, AvoidsNodeOnlyWhileItReportsASlowHost) {
  TestCluster cluster(4, 1, 2);
  Context& context = *cluster.get_node("c4-n1").context;
  const auto count_roles = [&](Duration delay, const std::string& prefix) {
    context.set_link_source([=](const NodeId&) { return LinkEstimate{.processing_delay = delay}; });
    for (Duration time{}; time < 20s; time += 500ms) {
      context.update_saturation();
      cluster.run_for(500ms);
    }
    int count = 0;
    for (const std::string& name : {prefix + "1", prefix + "2"}) {
      EXPECT_EQ(cluster.create_channel(name).status, 200);
      count += static_cast<int>(get_role_nodes(cluster.get_stored_config(name)).count("c4-n1"));
    }
    return count;
  };
  EXPECT_EQ(count_roles(30ms, "slow"), 0);
  EXPECT_GT(count_roles(0ms, "recovered"), 0);
}

TEST(PlacementTest, GivesPausedRenditionAStandbyWithSpareCores) {
  Fleet fleet(4, 1);
  ASSERT_TRUE(fleet.add_channels(24));
  for (pb::ChannelRecord& record : fleet.records) {
    record.set_on_air(true);
    fleet.model.set_channel(record);
  }
  pb::ChannelRecord& record = fleet.records.front();
  const auto& candidates = record.config().renditions(1).candidates();
  pb::PrimaryReport report;
  report.set_channel_id(record.config().id());
  report.set_log_number(kSourceLog + 1);
  report.set_paused(true);
  report.set_on_air(true);
  ChannelReports reports;
  reports.add_primary(candidates[0], report, {});
  EXPECT_FALSE(replace_full_standby(record, fleet.model, reports));

  fleet.set_cabinet(5, NodeHealth::kHealthy);
  EXPECT_FALSE(replace_full_standby(record, fleet.model, fleet.report_holders()));
  EXPECT_TRUE(replace_full_standby(record, fleet.model, reports));
  EXPECT_EQ(candidates[2], create_node_info(5, 1).id());
  EXPECT_FALSE(replace_full_standby(record, fleet.model, reports));
}

TEST(PlacementTest, KeepsTakeoverBoundAndConvergesAfterLossInRandomFleets) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    const int cabinet_count = static_cast<int>(4 + random() % 8);
    const int cabinet_size = static_cast<int>(1 + random() % 4);
    const int node_count = cabinet_count * cabinet_size;
    const int channel_count = static_cast<int>(1 + random() % (4 * node_count));
    SCOPED_TRACE(fmt::format("seed={}, {} x {} nodes, {} channels", seed, cabinet_count,
                             cabinet_size, channel_count));
    Fleet fleet(cabinet_count, cabinet_size, seed);
    ASSERT_TRUE(fleet.add_channels(channel_count));
    const Spread spread = fleet.measure_spread();
    EXPECT_LE(spread.max_bound_excess, 0);
    // A channel needs 0.87 cores. Below 70% of the surviving budget, no loss overloads a node.
    if (channel_count * 0.87 < 0.7 * kBudgetCores * (node_count - cabinet_size)) {
      EXPECT_LE(std::max(spread.max_cores, spread.max_cores_after_loss), kBudgetCores);
    }

    fleet.set_cabinet(1, NodeHealth::kDown);
    for (int pass = 0; fleet.repair_candidates() != 0; ++pass) ASSERT_LT(pass, 10);
    EXPECT_LE(fleet.measure_spread(1).max_bound_excess, 0);
  }
}

TEST(PlacementTest, KeepsTakeoverBoundForEncodersWhenACabinetReturnsIdle) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Fleet fleet(static_cast<int>(4 + seed % 5), static_cast<int>(1 + seed % 3), seed);
    fleet.set_cabinet(1, NodeHealth::kDown);
    ASSERT_TRUE(fleet.add_channels(static_cast<int>(10 + seed)));
    fleet.set_cabinet(1, NodeHealth::kHealthy);
    for (int pass = 0; fleet.repair_candidates() != 0; ++pass) ASSERT_LT(pass, 10);
    const Spread spread = fleet.measure_spread();
    EXPECT_LE(spread.max_bound_excess, 0);
    EXPECT_LE(spread.max_encoder_excess, 0);
  }
}

// As in scenarios/multi_host_reference_network.json. A cabinet that returns is suppressed at first.
TEST(PlacementTest, LeavesCpuForCatchUpWhileCabinetsFailInRotation) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Fleet fleet(4, 3, seed);
    ASSERT_TRUE(fleet.add_channels(10));
    const auto set_health = [&](int loss_index, NodeHealth health) {
      fleet.set_cabinet(1 + loss_index % 4, health);
      for (int pass = 0; fleet.repair_candidates() != 0; ++pass) ASSERT_LT(pass, 10);
    };
    const int suppressed_count = 1 + static_cast<int>(seed % 2);
    for (int loss_index = 0; loss_index < 20; ++loss_index) {
      set_health(loss_index, NodeHealth::kDown);
      EXPECT_LE(fleet.measure_spread().max_cores, 0.7 * kBudgetCores);
      set_health(loss_index, NodeHealth::kSuppressed);
      set_health(loss_index + 4 - suppressed_count, NodeHealth::kHealthy);
    }
  }
}

TEST(PlacementTest, GivesEachH264LadderOneDecoderAndSpreadsItsTakeovers) {
  Fleet fleet(25, 8);
  ASSERT_TRUE(fleet.add_channels(250, "h264"));
  for (int pass = 0; fleet.repair_candidates() != 0; ++pass) ASSERT_LT(pass, 10);
  const Spread spread = fleet.measure_spread();
  EXPECT_EQ(spread.decoder_count, 250);
  EXPECT_LE(spread.max_bound_excess, 0);
  EXPECT_LE(spread.max_cores_after_loss, 0.71 * kBudgetCores);
}

TEST(PlacementTest, StartsAllPrimariesOfAChannelOnOneNodeWithSeparateStandbys) {
  for (const char* codec : {"synthetic", "h264"}) {
    Fleet fleet(12, 8);
    ASSERT_TRUE(fleet.add_channels(120, codec));
    for (int pass = 0; fleet.repair_candidates() != 0; ++pass) ASSERT_LT(pass, 10);
    EXPECT_LE(fleet.measure_spread().max_bound_excess, 0);
    for (const pb::ChannelRecord& record : fleet.records) {
      std::set<NodeId> standby_ids;
      for (const auto& rendition : record.config().renditions()) {
        EXPECT_EQ(rendition.candidates(0), record.config().renditions(0).candidates(0));
        standby_ids.insert(rendition.candidates(1));
      }
      EXPECT_EQ(std::ssize(standby_ids), record.config().renditions_size());
    }
  }
}

TEST(PlacementTest, SplitsH264LadderThatFitsNoNode) {
  Fleet fleet(4, 1);
  for (int cabinet = 1; cabinet <= 4; ++cabinet) {
    pb::NodeInfo info = create_node_info(cabinet, 1);
    info.set_cores(1);
    fleet.model.set_node(info, NodeHealth::kHealthy, false);
  }
  ASSERT_TRUE(fleet.add_channels(1, "h264"));
  EXPECT_EQ(fleet.measure_spread().decoder_count, 3);
}

TEST(PlacementTest, NeverSplitsSourceFromItsOnlyEncoder) {
  Fleet fleet(3, 1);
  for (int index = 0; index < 7; ++index) {
    pb::ChannelRecord record;
    *record.mutable_config() = parse_channel_request(fmt::format(
        R"({{"channel": "{}", "ladder": [{{"name": "low", "bitrate_bps": 50000, "cpu_us_per_frame": 60000}}]}})",
        index));
    record.mutable_config()->set_id(index + 1);
    ASSERT_TRUE(place_channel(fleet.model, record));
    EXPECT_EQ(list_primary_group(record, 0).size(), 2);
  }
}

TEST(PlacementTest, BalancesLoadWhenCapacityIsShort) {
  Fleet fleet(3, 1);
  ASSERT_TRUE(fleet.add_channels(30));
  EXPECT_LE(fleet.measure_spread().max_cores, 30 * 0.87 / 3 + 0.48);
}

TEST(PlacementTest, UsesSuppressedCabinetOnlyWithoutAlternative) {
  Fleet fleet(4, 2);
  fleet.set_cabinet(1, NodeHealth::kSuppressed);
  ASSERT_TRUE(fleet.add_channels(1));
  EXPECT_THAT(fleet.records[0].SerializeAsString(), testing::Not(testing::HasSubstr("c1-")));
  fleet.set_cabinet(2, NodeHealth::kDown);
  ASSERT_TRUE(fleet.add_channels(1));
  EXPECT_THAT(fleet.records[1].SerializeAsString(), testing::Not(testing::HasSubstr("c2-")));
}

TEST(PlacementTest, UsesSuppressedCabinetForExactlyTheTakeoversAboveTheBound) {
  for (const int cabinet_size : {2, 20}) {  // CPU is scarce, or ample.
    SCOPED_TRACE(fmt::format("cabinet_size={}", cabinet_size));
    Fleet fleet(3, cabinet_size);
    ASSERT_TRUE(fleet.add_channels(30));
    for (const bool was_down : {false, true}) {
      SCOPED_TRACE(fmt::format("was_down={}", was_down));
      if (was_down) {
        fleet.set_cabinet(2, NodeHealth::kDown);
        fleet.repair_candidates();
      }
      fleet.set_cabinet(2, NodeHealth::kSuppressed);
      for (int pass = 0; fleet.repair_candidates() != 0; ++pass) ASSERT_LT(pass, 10);
      // Without spare CPU, the suppressed cabinet may take more.
      const auto excess = fleet.measure_spread().max_bound_excess;
      EXPECT_TRUE(cabinet_size == 2 ? excess <= 0 : excess == 0) << excess;
    }
  }
}

TEST(PlacementTest, PutsNoReplicaOnFullDisk) {
  Fleet fleet(4, 1);
  fleet.set_cabinet(1, NodeHealth::kHealthy, true);
  ASSERT_TRUE(fleet.add_channels(4));
  for (const pb::ChannelRecord& record : fleet.records) {
    EXPECT_FALSE(is_member(record.config().membership(), "c1-n1"));
  }
  fleet.set_cabinet(2, NodeHealth::kHealthy, true);
  EXPECT_FALSE(fleet.add_channels(1));
}

TEST(CandidateRepairTest, KeepsReportingPrimaryThatIsStillMarkedDown) {
  Fleet fleet(6, 1);
  ASSERT_TRUE(fleet.add_channels(6));
  const ChannelReports reports = fleet.report_holders();
  fleet.set_cabinet(2, NodeHealth::kDown);
  for (pb::ChannelRecord& record : fleet.records) {
    const pb::ChannelConfig previous = record.config();
    std::ignore = update_candidates(record, fleet.model, reports);
    for (int index = 0; index < previous.renditions_size(); ++index) {
      EXPECT_EQ(record.config().renditions(index).candidates(0),
                previous.renditions(index).candidates(0));
    }
  }
}

TEST(CandidateRepairTest, KeepsDeadCandidateLastWithoutAlternative) {
  Fleet fleet(3, 1);
  ASSERT_TRUE(fleet.add_channels(3));
  fleet.set_cabinet(2, NodeHealth::kDown);
  fleet.repair_candidates();
  for (const pb::ChannelRecord& record : fleet.records) {
    for (const auto& rendition : record.config().renditions()) {
      EXPECT_EQ(rendition.candidates(2), "c2-n1");
    }
  }
  EXPECT_EQ(fleet.repair_candidates(), 0);
}

TEST(CandidateRepairTest, KeepsSuppressedHolderEvenWithoutItsReport) {
  Fleet fleet(6, 1);
  ASSERT_TRUE(fleet.add_channels(1));
  pb::ChannelRecord& record = fleet.records[0];
  const NodeId holder = record.config().renditions(1).candidates(0);
  fleet.set_cabinet(holder[1] - '0', NodeHealth::kSuppressed);
  EXPECT_FALSE(update_candidates(record, fleet.model, {}));
  fleet.repair_candidates();
  EXPECT_EQ(record.config().renditions(1).candidates(0), holder);
}

TEST(CandidateRepairTest, ListsUnlistedHolderFirst) {
  Fleet fleet(6, 1);
  ASSERT_TRUE(fleet.add_channels(1));
  pb::ChannelRecord& record = fleet.records[0];
  const auto& candidates = record.config().renditions(0).candidates();
  const auto holder = std::ranges::find_if(
      fleet.model.get_nodes(),
      [&](const LoadModel::Node& node) { return !contains_node(candidates, node.id); });
  pb::PrimaryReport report;
  report.set_channel_id(record.config().id());
  report.set_log_number(kSourceLog);
  ChannelReports reports;
  reports.add_primary(holder->id, report, {});
  EXPECT_TRUE(update_candidates(record, fleet.model, reports));
  EXPECT_EQ(candidates[0], holder->id);
  EXPECT_EQ(count_cabinets(candidates), 3);
}

TEST(CandidateRepairTest, ReplacesSuppressedFirstCandidateOnlyOffAir) {
  Fleet fleet(6, 1);
  ASSERT_TRUE(fleet.add_channels(1));
  pb::ChannelRecord& record = fleet.records[0];
  const NodeId first = record.config().renditions(0).candidates(0);
  fleet.set_cabinet(first[1] - '0', NodeHealth::kSuppressed);
  for (const bool is_on_air : {true, false}) {
    pb::ReplicaReport report;
    report.set_channel_id(record.config().id());
    report.set_active(true);
    report.set_on_air(is_on_air);
    ChannelReports reports;
    reports.add_replica(record.config().membership().replicas(0), report, {});
    EXPECT_EQ(update_candidates(record, fleet.model, reports).has_value(), !is_on_air);
    EXPECT_EQ(contains_node(record.config().renditions(0).candidates(), first), is_on_air);
  }
}

TEST(CandidateRepairTest, RegroupsSplitLadderOnlyOffAir) {
  Fleet fleet(6, 1);
  ASSERT_TRUE(fleet.add_channels(1));
  pb::ChannelRecord& record = fleet.records[0];
  fleet.set_cabinet(record.config().renditions(0).candidates(0)[1] - '0', NodeHealth::kDown);
  fleet.repair_candidates();
  for (const bool is_on_air : {true, false}) {
    pb::ReplicaReport report;
    report.set_channel_id(record.config().id());
    report.set_active(true);
    report.set_on_air(is_on_air);
    ChannelReports reports;
    reports.add_replica(record.config().membership().replicas(0), report, {});
    EXPECT_EQ(regroup_vacant_ladder(record, fleet.model, reports).has_value(), !is_on_air);
    EXPECT_EQ(list_primary_group(record, 0) == list_renditions(record.config()), !is_on_air);
    EXPECT_FALSE(regroup_vacant_ladder(record, fleet.model, reports));
  }
}

TEST(CandidateRepairTest, RecordsFrameRateOnceWhenPrimariesReportAnother) {
  Fleet fleet(3, 1);
  ASSERT_TRUE(fleet.add_channels(1));
  pb::ChannelRecord& record = fleet.records[0];
  pb::PrimaryReport report;
  report.set_channel_id(record.config().id());
  report.set_log_number(2);
  report.set_cores(0.96);
  ChannelReports reports;
  reports.add_primary("c1-n1", report, {});
  EXPECT_TRUE(update_frame_rate(record, reports));
  EXPECT_NEAR(record.frames_per_second(), 60, 0.01);
  EXPECT_FALSE(update_frame_rate(record, reports));
}

TEST(MembershipRepairTest, IgnoresReconciliationUnderEarlierMembership) {
  Fleet fleet(4, 1);
  ASSERT_TRUE(fleet.add_channels(1));
  pb::ChannelRecord& record = fleet.records[0];
  const NodeId old_member = record.config().membership().replicas(0);
  pb::ReplicaReport report;
  report.set_channel_id(record.config().id());
  report.set_active(true);
  report.set_reconciled_membership_number(1);
  ChannelReports reports;
  for (const LoadModel::Node& node : fleet.model.get_nodes())
    reports.add_replica(node.id, report, {});
  MembershipObservation observation{.is_lost = [&](const NodeId& id) { return id == old_member; }};
  ASSERT_TRUE(update_membership(record, fleet.model, reports, observation));
  EXPECT_FALSE(update_membership(record, fleet.model, reports, observation));

  observation.membership_age = 60s;
  ASSERT_TRUE(update_membership(record, fleet.model, reports, observation));
  EXPECT_EQ(get_members(record.config().membership()).at(0), old_member);
  EXPECT_EQ(record.config().membership().number(), 3);
}

}  // namespace
}  // namespace vmesh::control
