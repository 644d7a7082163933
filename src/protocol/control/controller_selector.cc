#include "control/controller_selector.h"

#include <algorithm>

#include "control/ownership.h"
#include "core/channel.h"

namespace vmesh::control {
namespace {

constexpr std::size_t kMaxPreferredCount = 3;

}  // namespace

ControllerSelector::ControllerSelector(Context& context) : context_(context) {
  for (const pb::NodeInfo& controller : context.get_settings().controllers) {
    add_to_ranking(controller.id());
  }
  selected_index_ = 0;
}

void ControllerSelector::update_controller(const pb::NodeInfo& controller) {
  pb::NodeInfo& known = learned_[controller.id()];
  if (controller.version() <= known.version()) return;
  known = controller;
  // A configured address takes precedence: the operator may have corrected it.
  if (std::ranges::none_of(context_.get_settings().controllers,
                           [&](const auto& other) { return other.id() == controller.id(); })) {
    context_.emit(UpdatePeer{controller});
  }
  add_to_ranking(controller.id());
}

void ControllerSelector::add_to_ranking(const NodeId& controller_id) {
  if (contains(controller_id)) return;
  const std::string& cabinet = context_.get_settings().self.cabinet();
  const auto position = std::ranges::find_if(ranking_, [&](const NodeId& other) {
    return get_owner_weight(other, cabinet) < get_owner_weight(controller_id, cabinet);
  });
  const auto index = static_cast<std::size_t>(position - ranking_.begin());
  if (!ranking_.empty() && index <= selected_index_) ++selected_index_;
  ranking_.insert(position, controller_id);
}

bool ControllerSelector::contains(const NodeId& controller_id) const {
  return contains_node(ranking_, controller_id);
}

bool ControllerSelector::is_selected(const NodeId& controller_id) const {
  return !ranking_.empty() && ranking_[selected_index_] == controller_id;
}

LinkEstimate ControllerSelector::get_link() const {
  return ranking_.empty() ? LinkEstimate() : context_.get_link(ranking_[selected_index_]);
}

void ControllerSelector::select_next() {
  if (++selected_index_ >= ranking_.size()) selected_index_ = 0;
}

void ControllerSelector::select_if_preferred(const NodeId& controller_id) {
  for (std::size_t index = 0; index < selected_index_; ++index) {
    if (ranking_[index] == controller_id) selected_index_ = index;
  }
}

void ControllerSelector::select(const NodeId& controller_id) {
  const auto entry = std::ranges::find(ranking_, controller_id);
  if (entry != ranking_.end()) selected_index_ = static_cast<std::size_t>(entry - ranking_.begin());
}

void ControllerSelector::send_to_next(const pb::Message& message, std::size_t count) {
  for (std::size_t offset = 0; offset < std::min(count, ranking_.size()); ++offset) {
    send(message, offset);
  }
}

void ControllerSelector::send(const pb::Message& message, std::size_t offset) {
  if (ranking_.empty()) return;
  context_.send(ranking_[(selected_index_ + offset) % ranking_.size()], message);
}

void ControllerSelector::send_to_preferred(const pb::Message& message) {
  for (std::size_t index = 0; index < std::min(selected_index_, kMaxPreferredCount); ++index) {
    context_.send(ranking_[index], message);
  }
}

}  // namespace vmesh::control
