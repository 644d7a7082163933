#include "delivery/admission/member_selection.h"

#include <algorithm>

#include "delivery/relay/slow_host.h"

namespace vmesh::delivery {
namespace {

// Below these loads, no member is too busy. The viewer threads' utilization varies more between
// samples than the uplink's, and a viewer that changes its node costs them a connection.
constexpr double kMinColdMaxLoad = 0.5;
constexpr double kMinPopularMaxLoad = 0.25;
constexpr double kMinCpuMaxLoad = 0.6;
// A member may exceed the reference load by this much. A popular channel has many members to choose
// from, so it gives way first, and fills the room that cold ones leave.
constexpr double kColdLoadMargin = 0.08;
constexpr double kPopularLoadMargin = 0.02;
constexpr double kFullLoadMargin = 0.05;  // Below the reference load.
constexpr std::size_t kMinSubstituteCount = 2;
// A further substitute, or another cabinet, must be known to have this much room.
constexpr double kDistantLoadMargin = 0.1;

}  // namespace

double compute_max_load(const DeliverySet& set, std::size_t size, double reference_load,
                        bool is_cpu_bound) {
  if (is_cpu_bound) return std::max(kMinCpuMaxLoad, reference_load + kColdLoadMargin);
  return size > set.get_cabinet_count()
             ? std::max(kMinPopularMaxLoad, reference_load + kPopularLoadMargin)
             : std::max(kMinColdMaxLoad, reference_load + kColdLoadMargin);
}

double compute_max_full_load(double reference_load) { return reference_load - kFullLoadMargin; }

MemberSelection::MemberSelection(Context& context, const PeerTable& peers, DeliverySet& set,
                                 const SetSize& size, const pb::AdmitRequest& request,
                                 double reference_load, const std::vector<Attempt>& attempts,
                                 Allowance allowance)
    : context_(context),
      peers_(peers),
      set_(set),
      size_(size),
      request_(request),
      attempts_(attempts),
      allowance_(allowance),
      is_cabinet_only_(request.role() == pb::AdmitRequest::ROLE_CABINET_ROUTER),
      set_size_(std::max(size.get_size(set), is_cabinet_only_ ? set.get_cabinet_count() : 0)),
      candidates_(set.list_candidates(set_size_, is_cabinet_only_, request.is_secure())),
      max_load_(request.has_max_load()
                    ? request.max_load()
                    : compute_max_load(set, set_size_, reference_load, peers.is_cpu_bound())),
      max_full_load_(compute_max_full_load(reference_load)) {}

std::optional<MemberSelection::Attempt> MemberSelection::select_attempt(bool prefers_newest) {
  const bool has_limits = allowance_ == Allowance::kAny;
  std::optional<std::size_t> index;
  const std::size_t member_count = candidates_.member_count;
  if (prefers_newest) index = draw_member(SetSize::get_newest_index(member_count));
  if (!index) index = draw_member(0);
  if (request_.is_relocation()) {
    if (!index || !has_limits) return std::nullopt;
    return create_member_attempt(*index, has_limits);
  }
  if (!index) index = find_substitute();
  if (index) return create_member_attempt(*index, has_limits);
  if (const std::optional<NodeId> router_id = draw_cabinet(/*needs_known_room=*/true)) {
    return create_attempt(*router_id, pb::AdmitRequest::ROLE_CABINET_ROUTER, has_limits);
  }
  if (request_.has_max_load()) return std::nullopt;  // Its sender has other choices.
  // No node is known to have more room, so the viewer stays in the set if it can.
  index = find_least_loaded(0, member_count);
  if (!index) index = find_least_loaded(member_count, get_substitute_end());
  if (index) return create_member_attempt(*index, /*has_limits=*/false);
  if (const std::optional<NodeId> router_id = draw_cabinet(/*needs_known_room=*/false)) {
    return create_attempt(*router_id, pb::AdmitRequest::ROLE_CABINET_ROUTER, /*has_limits=*/false);
  }
  return std::nullopt;
}

SetSize::Position MemberSelection::get_position(const NodeId& node_id) const {
  const auto& node_ids = candidates_.node_ids;
  return {set_size_,
          static_cast<std::size_t>(std::ranges::find(node_ids, node_id) - node_ids.begin()),
          candidates_.member_count};
}

// The less loaded of two. The least loaded of all would get the joins of every router at once.
std::optional<std::size_t> MemberSelection::draw_member(std::size_t first_index) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = first_index; index < candidates_.member_count; ++index) {
    if (has_room(candidates_.node_ids[index])) indexes.push_back(index);
  }
  if (indexes.empty()) return std::nullopt;
  const auto draw_index = [&] {
    return indexes[(context_.generate_token() >> 1U) % indexes.size()];
  };
  const std::size_t first = draw_index();
  const std::size_t second = draw_index();
  const auto get_load = [&](std::size_t index) {
    return peers_.find_load(candidates_.node_ids[index]).value_or(0);
  };
  return get_load(second) < get_load(first) ? second : first;
}

// In order, so that all routers choose the same few.
std::optional<std::size_t> MemberSelection::find_substitute() const {
  for (std::size_t index = candidates_.member_count; index < candidates_.node_ids.size(); ++index) {
    const NodeId& node_id = candidates_.node_ids[index];
    const bool is_near = index < get_substitute_end();
    const bool is_known_idle =
        peers_.find_load(node_id).value_or(1) < max_load_ - kDistantLoadMargin;
    // A request without limits could not be refused by a node that turns out to be as busy.
    const bool is_allowed =
        allowance_ == Allowance::kAny ? is_near || is_known_idle : is_near && is_known_idle;
    if (is_allowed && has_room(node_id)) return index;
  }
  return std::nullopt;
}

std::optional<std::size_t> MemberSelection::find_least_loaded(std::size_t begin,
                                                              std::size_t end) const {
  std::optional<std::size_t> best_index;
  double best_load = 0;
  for (std::size_t index = begin; index < end; ++index) {
    const NodeId& node_id = candidates_.node_ids[index];
    // An admitted viewer is never refused for capacity.
    if (!can_ask(node_id) || (peers_.has_refused(node_id) && !request_.is_rejoin())) continue;
    const double load = peers_.find_load(node_id).value_or(0);
    if (!best_index || load < best_load) std::tie(best_index, best_load) = std::pair(index, load);
  }
  return best_index;
}

std::optional<NodeId> MemberSelection::draw_cabinet(bool needs_known_room) {
  if (is_cabinet_only_) return std::nullopt;
  std::vector<NodeId> router_ids = set_.list_remote_routers();
  if (!needs_known_room) {
    router_ids.resize(std::min(router_ids.size(), set_size_ + kMinSubstituteCount));
  }
  std::erase_if(router_ids, [&](const NodeId& node_id) {
    return !can_ask(node_id) || peers_.has_refused(node_id) ||
           (needs_known_room &&
            (has_asked(attempts_, node_id) ||
             peers_.find_cabinet_load(node_id).value_or(1) >= max_load_ - kDistantLoadMargin));
  });
  if (router_ids.empty()) return std::nullopt;
  // Each cabinet that gets a viewer fetches the channel, so a cold one uses the first.
  const std::size_t count = std::min(router_ids.size(), set_size_ / set_.get_min_size());
  return router_ids[(context_.generate_token() >> 1U) % count];
}

bool MemberSelection::can_ask(const NodeId& node_id) const {
  if (allowance_ == Allowance::kLocal && node_id != context_.get_node_id()) return false;
  // A refusal for a load limit leaves the node's capacity untested.
  const bool was_asked = std::ranges::any_of(attempts_, [&](const Attempt& attempt) {
    return attempt.node_id == node_id && !(attempt.has_refused && attempt.request.has_max_load());
  });
  return !was_asked && !peers_.is_silent(node_id) && !has_slow_host(context_.get_link(node_id));
}

bool MemberSelection::has_room(const NodeId& node_id) const {
  return can_ask(node_id) && !has_asked(attempts_, node_id) && !peers_.has_refused(node_id) &&
         peers_.find_load(node_id).value_or(0) < max_load_ &&
         !size_.is_full(node_id, context_.get_time());
}

std::size_t MemberSelection::get_substitute_end() const {
  const std::size_t member_count = candidates_.member_count;
  return std::min(candidates_.node_ids.size(),
                  member_count + std::max(kMinSubstituteCount, member_count / 2));
}

MemberSelection::Attempt MemberSelection::create_attempt(const NodeId& node_id,
                                                         pb::AdmitRequest::Role role,
                                                         bool has_limits) const {
  Attempt attempt{node_id};
  pb::AdmitRequest& request = attempt.request;
  request.set_role(role);
  request.set_is_secure(request_.is_secure());
  request.set_is_rewind(request_.is_rewind());
  request.set_is_rejoin(request_.is_rejoin());
  request.set_is_relocation(request_.is_relocation());
  request.set_bound(request_.is_rejoin() && !has_limits ? pb::AdmitRequest::BOUND_NONE
                                                        : pb::AdmitRequest::BOUND_CAPACITY);
  if (has_limits) request.set_max_load(max_load_);
  return attempt;
}

MemberSelection::Attempt MemberSelection::create_member_attempt(std::size_t index,
                                                                bool has_limits) const {
  Attempt attempt =
      create_attempt(candidates_.node_ids[index], pb::AdmitRequest::ROLE_MEMBER, has_limits);
  // In a set of another region, the first node of this cabinet is no member either.
  attempt.request.set_is_substitute(index >= candidates_.member_count || is_cabinet_only_);
  if (has_limits && set_size_ < set_.get_max_size()) {
    attempt.request.set_max_full_load(max_full_load_);
  }
  return attempt;
}

}  // namespace vmesh::delivery
