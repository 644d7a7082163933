#pragma once

#include <string>
#include <vector>

#include "transcode/encoder_capacity.h"

namespace vmesh::transcode {

// Decides which of a node's primaries encode. Under encoder or log load, a rendition moves to a
// standby that has the cores, or else pauses. One order applies to all of that: the lowest priority
// first, then from the top of the ladder, then the least watched. The source and the lowest
// rendition never pause.
class RenditionScheduler {
 public:
  RenditionScheduler(Context& context, Transcoders& transcoders);

  // The node has become a primary.
  void handle_takeover();
  // An idle rendition has gained its viewers.
  void handle_demand() { demand_timer_.schedule(context_.get_time()); }

  // Returns what the node has for the rendition `log_id`. It offers no cores while messages wait
  // for its log core.
  [[nodiscard]] pb::CoreOffer create_offer(LogId log_id) const;
  [[nodiscard]] bool is_overloaded() const;
  [[nodiscard]] const EncoderCapacity& get_capacity() const { return capacity_; }

 private:
  [[nodiscard]] double get_load() const;
  // Of the running renditions that can pause, and have a priority below `priority_rank`.
  [[nodiscard]] double get_preemptible_load(int priority_rank) const;
  [[nodiscard]] bool was_log_overloaded(Duration duration) const {
    return context_.get_time() - log_overload_time_ < duration;
  }
  // True if the rendition never fits, and so must not keep others waiting.
  [[nodiscard]] bool exceeds_node(const Primary& primary) const;
  // False until a new primary has had time to learn its backlog, frame rate and audience.
  [[nodiscard]] bool is_settled(const Transcoder& transcoder) const;
  // Returns the primaries in the order in which they are shed.
  [[nodiscard]] std::vector<Transcoder*> rank_primaries() const;
  void take_sample();
  void assign_decoder_costs();
  void pause_rendition(Transcoder& transcoder, const std::string& cause);
  // Of those that the primary of `transcoder` may pause in order to run.
  [[nodiscard]] double get_displaceable_load(const Transcoder& transcoder) const;
  // Pauses such renditions until they free `cores`. Infinity pauses all of a lower priority.
  void preempt_renditions(const Transcoder& transcoder, double cores);
  void shed_log_load();
  void shed_encoder_load();
  void restore_load();
  void finish_sessions();
  void update_broadcast_refusal();
  // Returns true if a standby has been asked to take over.
  bool request_handover(Transcoder& transcoder);

  Context& context_;
  Transcoders& transcoders_;
  EncoderCapacity capacity_{context_};
  Timer sample_timer_{context_.get_timers(), [this] { take_sample(); }};
  // Lets the notices of a whole ladder arrive, so that it starts in order.
  Timer demand_timer_{context_.get_timers(), [this] {
                        restore_load();
                        handle_takeover();
                      }};
  // When the log core was last overloaded, or late while the encoders starved.
  MonotonicTime log_overload_time_ = kDistantPast;
  MonotonicTime shedding_time_ = kDistantPast;  // When a rendition was last paused for that.
};

}  // namespace vmesh::transcode
