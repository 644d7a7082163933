#pragma once

#include <optional>
#include <vector>

#include "delivery/admission/admission_client.h"
#include "delivery/admission/delivery_set.h"
#include "delivery/admission/set_size.h"

namespace vmesh::delivery {

// Returns the load up to which the members of a set of `size` admit, while there is room elsewhere.
[[nodiscard]] double compute_max_load(const DeliverySet& set, std::size_t size,
                                      double reference_load, bool is_cpu_bound);
// Returns the load below which a member takes more than its share of a channel.
[[nodiscard]] double compute_max_full_load(double reference_load);

// Chooses the node that a router asks next, from what it has recently heard. Valid for one choice.
class MemberSelection {
 public:
  using Attempt = AdmissionClient::Attempt;
  using Allowance = AdmissionClient::Allowance;

  // `request` is the one that the router has received, and `attempts` are those made for it.
  // `reference_load` is the same for all of them.
  MemberSelection(Context& context, const PeerTable& peers, DeliverySet& set, const SetSize& size,
                  const pb::AdmitRequest& request, double reference_load,
                  const std::vector<Attempt>& attempts, Allowance allowance);

  // After a full member, `prefers_newest` leads to those with the most room.
  [[nodiscard]] std::optional<Attempt> select_attempt(bool prefers_newest);
  [[nodiscard]] SetSize::Position get_position(const NodeId& node_id) const;

 private:
  // Each returns an index of candidates_.
  [[nodiscard]] std::optional<std::size_t> draw_member(std::size_t first_index);
  [[nodiscard]] std::optional<std::size_t> find_substitute() const;
  [[nodiscard]] std::optional<std::size_t> find_least_loaded(std::size_t begin,
                                                             std::size_t end) const;
  // Returns the router of another cabinet.
  [[nodiscard]] std::optional<NodeId> draw_cabinet(bool needs_known_room);

  [[nodiscard]] bool can_ask(const NodeId& node_id) const;
  [[nodiscard]] bool has_room(const NodeId& node_id) const;
  [[nodiscard]] std::size_t get_substitute_end() const;
  [[nodiscard]] Attempt create_attempt(const NodeId& node_id, pb::AdmitRequest::Role role,
                                       bool has_limits) const;
  [[nodiscard]] Attempt create_member_attempt(std::size_t index, bool has_limits) const;

  Context& context_;
  const PeerTable& peers_;
  DeliverySet& set_;
  const SetSize& size_;
  const pb::AdmitRequest& request_;
  const std::vector<Attempt>& attempts_;
  Allowance allowance_;
  bool is_cabinet_only_;
  std::size_t set_size_;
  DeliverySet::Candidates candidates_;
  double max_load_;
  double max_full_load_;
};

}  // namespace vmesh::delivery
