// Stands in for many nodes towards the controllers of a local cluster, until its standard input
// closes. Each has a real certificate and peer transport, and reports a healthy replica of every
// channel that is pushed to it. It stores nothing, and asks for no changes of the directory.
//
// Usage: vmesh-stand-ins CLUSTER_DIRECTORY FIRST_SLOT SLOT_COUNT

#include <fmt/core.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <limits>
#include <list>
#include <map>
#include <span>

#include "cluster/manifest.h"
#include "control/ownership.h"
#include "core/channel.h"
#include "core/protocol_level.h"
#include "net/peer_transport.h"
#include "security/cluster_credentials.h"

namespace vmesh {
namespace {

constexpr std::uint32_t kPeerPort = 7100;
constexpr Duration kReportInterval = 1s;

class StandIn {
 public:
  StandIn(boost::asio::io_context& io_context, const pb::NodeInfo& self,
          const pb::NodeInfo& controller, security::MutualTlsPointer credentials)
      : self_(self),
        controller_id_(controller.id()),
        transport_(
            io_context, {.self = self, .credentials = std::move(credentials)},
            [this](const NodeId& source, const pb::Message& message) {
              handle_message(source, message.control());
            },
            [](const Event&) {}),
        timer_(io_context) {
    transport_.update_peer(controller);
  }

  void schedule_report(Duration delay) {
    timer_.expires_after(delay);
    timer_.async_wait([this](boost::system::error_code) {
      send_report(controller_id_);
      schedule_report(kReportInterval);
    });
  }

 private:
  void handle_message(const NodeId& source, const pb::ControlMessage& control) {
    pb::Message reply;
    for (const pb::ChannelConfig& config : control.push().channels()) {
      membership_numbers_.erase(config.id());
      if (!is_member(config.membership(), self_.id())) continue;
      membership_numbers_[config.id()] = config.membership().number();
      if (!config.initialized()) reply.mutable_control()->set_activated_channel_id(config.id());
    }
    if (control.has_sync_request()) {
      reply.mutable_control()->mutable_sync_response()->set_token(control.sync_request().token());
    }
    if (control.has_replica_query()) send_report(source);
    if (reply.has_control()) transport_.send(source, Lane::kStream, std::move(reply));
  }

  void send_report(const NodeId& destination) {
    pb::Message message;
    pb::ReportRequest& request = *message.mutable_control()->mutable_report_request();
    *request.mutable_node() = self_;
    request.set_revision(std::numeric_limits<std::uint64_t>::max());
    pb::NodeReport& report = *request.mutable_report();
    report.set_process_token(1);
    report.mutable_disk_offer()->set_spare_bytes(1L << 40);
    report.mutable_disk_offer()->set_unreserved_bytes(1L << 40);
    for (const auto& [channel_id, number] : membership_numbers_) {
      pb::ReplicaReport& replica = *report.add_replicas();
      replica.set_channel_id(channel_id);
      replica.set_reconciled_membership_number(number);
      replica.set_active(true);
      replica.set_intact(true);
      replica.set_backfilled(true);
    }
    transport_.send(destination, Lane::kStream, std::move(message));
  }

  pb::NodeInfo self_;
  NodeId controller_id_;
  net::PeerTransport transport_;
  boost::asio::steady_timer timer_;
  std::map<ChannelId, std::uint64_t> membership_numbers_;
};

// As for a local cluster's nodes, the id and the address end in the slot + 1.
pb::NodeInfo create_node_info(const cluster::Process& controller, int slot) {
  pb::NodeInfo info;
  info.set_id(fmt::format("{}-n{}", controller.cabinet, slot + 1));
  info.set_cabinet(controller.cabinet);
  info.set_slot(static_cast<std::uint32_t>(slot));
  info.set_host(
      fmt::format("{}.{}", controller.host.substr(0, controller.host.rfind('.')), slot + 1));
  info.set_peer_port(kPeerPort);
  info.set_cores(4);
  info.set_default_retention_ms(kDefaultRetention / 1ms);
  info.set_max_protocol_level(kMaxProtocolLevel);
  return info;
}

pb::NodeInfo select_controller(const std::vector<cluster::Process>& controllers,
                               const std::string& cabinet) {
  const auto owner = std::ranges::max_element(controllers, {}, [&](const cluster::Process& entry) {
    return control::get_owner_weight(entry.id, cabinet);
  });
  pb::NodeInfo info;
  info.set_id(owner->id);
  info.set_host(owner->host);
  info.set_peer_port(kPeerPort);
  return info;
}

void run_stand_ins(const std::filesystem::path& directory, int first_slot, int slot_count) {
  const std::vector<cluster::Process> controllers =
      filter_by_role(cluster::read_manifest(directory).processes, cluster::kControllerRole);
  boost::asio::io_context io_context(1);
  std::list<StandIn> nodes;
  for (int slot = first_slot; slot < first_slot + slot_count; ++slot) {
    for (const cluster::Process& controller : controllers) {
      const pb::NodeInfo info = create_node_info(controller, slot);
      const std::filesystem::path path = directory / "stand-ins" / info.id();
      security::issue_cluster_credentials(cluster::get_authority_directory(directory),
                                          {{security::Role::kNode, info.id()}, {info.host()}},
                                          path);
      nodes.emplace_back(io_context, info, select_controller(controllers, info.cabinet()),
                         std::make_shared<security::MutualTlsContext>(path));
    }
  }
  // The first reports, with their handshakes, are spread over several intervals.
  std::int64_t index = 0;
  for (StandIn& node : nodes) node.schedule_report(Duration(4001us) * index++);
  boost::asio::posix::stream_descriptor input(io_context, STDIN_FILENO);
  input.async_wait(boost::asio::posix::stream_descriptor::wait_read,
                   [&](boost::system::error_code) { io_context.stop(); });
  io_context.run();
}

}  // namespace
}  // namespace vmesh

int main(int argc, char** argv) try {
  const std::span arguments(argv, static_cast<std::size_t>(argc));
  if (arguments.size() != 4) {
    fmt::print(stderr, "usage: vmesh-stand-ins CLUSTER_DIRECTORY FIRST_SLOT SLOT_COUNT\n");
    return 2;
  }
  vmesh::run_stand_ins(arguments[1], std::stoi(arguments[2]), std::stoi(arguments[3]));
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "vmesh-stand-ins: {}\n", error.what());
  return 1;
}
