#include "host/local_etcd_member.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "security/etcd_crl.h"

namespace vmesh::control {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDirectoryPrefix = "etcd-member-";
// etcd 3.4 can serve a stale read just after a pause, and deleting the data is irreversible.
constexpr int kAbsenceCountForDeletion = 3;

std::string format_url(const std::string& host, std::uint16_t port) {
  return "https://" + net::format_http_address({host, port});
}

}  // namespace

LocalEtcdMember::LocalEtcdMember(const ControllerConfig& config,
                                 std::function<void(const Event&)> report_event)
    : config_(config), report_event_(std::move(report_event)) {
  for (const fs::directory_entry& entry : fs::directory_iterator(config.process.data_directory)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kDirectoryPrefix)) continue;
    std::from_chars(name.data() + kDirectoryPrefix.size(), name.data() + name.size(), member_id_,
                    16);
  }
}

std::string LocalEtcdMember::get_peer_url() const {
  return format_url(config_.process.self.host(), config_.etcd.peer_port);
}

fs::path LocalEtcdMember::get_directory() const {
  return config_.process.data_directory / fmt::format("{}{:x}", kDirectoryPrefix, member_id_);
}

std::string LocalEtcdMember::get_name() const {
  return config_.process.self.cabinet() + "-etcd-replacement";
}

void LocalEtcdMember::restart_if_exited() {
  if (process_ && process_->has_exited()) process_.reset();
  // A member that lost its log must not vote again under the same id.
  if (!process_ && member_id_ != 0 && fs::exists(get_directory() / "member" / "wal")) {
    start_process({});
  }
}

void LocalEtcdMember::handle_members(const std::vector<EtcdMember>& members) {
  if (member_id_ != 0 && std::ranges::count(members, member_id_, &EtcdMember::id) == 0) {
    if (++absence_count_ < kAbsenceCountForDeletion) return;
    process_.reset();
    fs::remove_all(get_directory());
    report_event_({.name = "etcd_member_deleted", .detail = fmt::format("id={:x}", member_id_)});
    member_id_ = 0;
  }
  absence_count_ = 0;
  const auto member = std::ranges::find(members, get_peer_url(), &EtcdMember::peer_url);
  if (!process_ && member != members.end() && member->is_learner && member->name.empty()) {
    member_id_ = member->id;
    start_process(members);
  }
}

void LocalEtcdMember::start_process(const std::vector<EtcdMember>& members) {
  const std::string& bind_host = config_.process.bind_host;
  std::vector<std::string> peers = {get_name() + "=" + get_peer_url()};
  for (const EtcdMember& member : members) {
    if (member.id != member_id_)
      peers.push_back(fmt::format("{:x}={}", member.id, member.peer_url));
  }
  std::vector<std::string> argv{
      config_.etcd.command.string(),
      "--name=" + get_name(),
      "--data-dir=" + get_directory().string(),
      "--listen-client-urls=" + format_url(bind_host, config_.etcd.client_port),
      "--advertise-client-urls=" +
          format_url(config_.process.self.host(), config_.etcd.client_port),
      "--listen-peer-urls=" + format_url(bind_host, config_.etcd.peer_port),
      "--initial-advertise-peer-urls=" + get_peer_url(),
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      "--initial-cluster-state=existing",
      "--pre-vote",
      "--logger=zap",
      "--log-level=error"};
  std::ranges::copy(security::create_etcd_tls_flags(config_.process.credentials_directory),
                    std::back_inserter(argv));
  std::ranges::copy(security::create_etcd_crl_flags(config_.etcd.crl_file),
                    std::back_inserter(argv));
  const ChildProcess& process = process_.emplace(argv);
  report_event_({.name = "etcd_member_started",
                 .detail = fmt::format("id={:x}, pid={}", member_id_, process.get_pid())});
}

}  // namespace vmesh::control
