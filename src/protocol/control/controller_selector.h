#pragma once

#include <cstddef>
#include <map>
#include <vector>

#include "runtime/context.h"

namespace vmesh::control {

// The controllers that a node knows, in its cabinet's order of preference, and the one in use.
class ControllerSelector {
 public:
  explicit ControllerSelector(Context& context);

  // Adds or updates a controller that the store lists, and tells the transport its address.
  void update_controller(const pb::NodeInfo& controller);
  [[nodiscard]] const std::map<NodeId, pb::NodeInfo>& get_learned() const { return learned_; }

  [[nodiscard]] bool contains(const NodeId& controller_id) const;
  [[nodiscard]] std::size_t get_count() const { return ranking_.size(); }
  [[nodiscard]] bool is_selected(const NodeId& controller_id) const;
  // Of the selected controller.
  [[nodiscard]] LinkEstimate get_link() const;
  void select_next();
  // Selects `controller_id` if it ranks above the selected controller.
  void select_if_preferred(const NodeId& controller_id);
  // Does nothing for an unknown controller.
  void select(const NodeId& controller_id);

  // Sends to the controller `offset` ranks after the selected one, if any controller is known.
  void send(const pb::Message& message, std::size_t offset = 0);
  // Sends to the first three controllers, as far as they rank above the selected one.
  void send_to_preferred(const pb::Message& message);
  // Sends to the selected controller and those after it, `count` in all.
  void send_to_next(const pb::Message& message, std::size_t count);

 private:
  void add_to_ranking(const NodeId& controller_id);

  Context& context_;
  std::map<NodeId, pb::NodeInfo> learned_;
  std::vector<NodeId> ranking_;
  std::size_t selected_index_ = 0;
};

}  // namespace vmesh::control
