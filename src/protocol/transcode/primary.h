#pragma once

#include <map>
#include <memory>
#include <optional>
#include <variant>

#include "log/batch_schedule.h"
#include "log/frame_reader.h"
#include "log/move_policy.h"
#include "log/writer.h"
#include "runtime/inputs.h"
#include "transcode/checkpoint_sender.h"
#include "transcode/encoder_queue.h"
#include "transcode/input_follower.h"
#include "transcode/input_tracker.h"
#include "transcode/rendition_demand.h"
#include "transcode/stale_output_sender.h"

namespace vmesh::transcode {

// The holder of one epoch of a rendition: it reads committed frames, runs the encoder, and appends
// the output in chunks. Each chunk carries the checkpoint after it, so they commit atomically.
class Primary {
 public:
  // `reader` holds the frames that this node fetched as a standby, and may be null. Another reader
  // starts at the replica `frame_source`.
  Primary(Context& context, LogId log_id, const log::Grant& grant,
          std::unique_ptr<log::FrameReader> reader, NodeId frame_source);
  Primary(const Primary&) = delete;
  Primary& operator=(const Primary&) = delete;

  void handle_message(const NodeId& source, pb::Message message);
  void handle_heartbeat_reply(const NodeId& source, MonotonicTime send_time,
                              const pb::Heartbeat::Lease& lease);
  void handle_sync_notice(const NodeId& source, const pb::Message& message);
  // A chunk that ends no part or segment then waits for send_chunks, so that it can leave
  // with those of the channel's other renditions. It waits no longer than the schedule gives them.
  void handle_encoder_result(EncoderFinished result);
  // Sends the chunks that wait.
  void send_chunks();
  // Samples the lag, and advances what no message does. Call often unless is_steady().
  void review_state();

  // Commits a pause. The primary keeps its lease, and stops encoding. It first finishes a segment
  // that has a part, since viewers may be playing that.
  void pause();
  // Requires needs_cores(). Backfills after a short pause. Starts a new generation after a long
  // pause, a slow backfill or idleness.
  void resume();
  // Requires needs_cores(). Joins then stop listing a rendition that was idle. Returns false if
  // they have stopped already.
  bool refuse_start();
  // Stops the encoder and the reader. Call before destruction.
  void stop();
  // While set, the primary starts no further segment.
  void set_stops_at_keyframe(bool stops_at_keyframe);
  // True if no segment is in progress, and all output is committed.
  [[nodiscard]] bool is_between_segments() const;
  // True if no quorum of replicas would wake a successor, and all output is committed.
  [[nodiscard]] bool has_finished_broadcast() const;

  [[nodiscard]] log::Writer& get_writer() { return writer_; }
  [[nodiscard]] const log::Writer& get_writer() const { return writer_; }
  [[nodiscard]] log::MovePolicy& get_move_policy() { return move_policy_; }
  [[nodiscard]] const log::MovePolicy& get_move_policy() const { return move_policy_; }
  // Returns null if the primary reads no frames.
  [[nodiscard]] const NodeId* find_frame_source() const {
    return reader_ ? &reader_->get_source() : nullptr;
  }
  [[nodiscard]] EncoderId get_encoder_id() const { return encoder_.get_encoder_id(); }
  // True if this encoder is working on the chunk that `other` has completed last.
  [[nodiscard]] bool is_encoding_chunk_of(const Primary& other) const {
    return encoder_.is_encoding_chunk(other.writer_.get_state().checkpoint().input_index());
  }
  // True if the rendition has an encoder, or starts one with its next frame.
  [[nodiscard]] bool is_running() const;
  // True if it is not running, and waits for resume().
  [[nodiscard]] bool needs_cores() const;
  // False if it may have yet to learn its frame rate.
  [[nodiscard]] bool has_known_load() const { return is_following(); }
  // True if it is running, and has yet to reach the last committed frame.
  [[nodiscard]] bool is_catching_up() const {
    return is_running() && (encoded_.paused() || get_backlog() > Duration::zero());
  }
  [[nodiscard]] std::uint32_t get_fps() const { return input_.get_fps(); }
  // True if it is not running for lack of viewers.
  [[nodiscard]] bool is_idle() const { return !is_running() && !needs_cores() && !has_failed(); }
  // False while the primary lags or backfills, or its broadcast ends.
  [[nodiscard]] bool is_steady() const;
  [[nodiscard]] bool is_pausing() const { return std::holds_alternative<Pausing>(state_); }
  // True if received frames wait for the encoder. Otherwise, and during a replay, a growing backlog
  // says nothing about the CPU.
  [[nodiscard]] bool is_waiting_for_encoder() const;
  [[nodiscard]] bool has_failed() const { return std::holds_alternative<Failed>(state_); }
  // Media time of the committed frames that have not been encoded.
  [[nodiscard]] Duration get_backlog() const;
  // True if a frame was committed recently.
  [[nodiscard]] bool is_on_air() const { return input_.is_on_air(); }
  // Cores that encoding in real time takes. 0 while no frames arrive.
  [[nodiscard]] double get_required_cores() const { return get_cores(false); }
  // The same on this node, where another rendition's load may include the decoder.
  [[nodiscard]] double get_load() const { return get_cores(shares_decoder_); }
  void set_shares_decoder(bool shares_decoder) { shares_decoder_ = shares_decoder; }
  // Estimated viewers, as the current replicas last reported them.
  [[nodiscard]] std::uint64_t get_audience() const { return demand_.get_audience(); }
  // CPU time of all frames encoded so far, at the configured cost.
  [[nodiscard]] Duration get_encoded_cost() const { return encoded_cost_; }
  // The time that the encoder took for those of them that have a cost.
  [[nodiscard]] Duration get_run_time() const { return run_time_; }

 private:
  // The states in which the primary reads frames.
  struct Encoding {};
  struct Pausing {};  // Encodes up to the end of the segment.
  struct Backfilling {
    MonotonicTime start_time;
  };
  struct Skipping {                       // Discards frames up to the next segment boundary.
    pb::Checkpoint random_access_points;  // Among those frames.
    bool is_decoding = true;              // Otherwise, the rendition becomes idle there.
  };
  struct Retiring {};  // Is at a segment boundary, and becomes idle once its jobs have finished.
  struct Following {   // Runs no encoder, and commits the point at which one would start.
    InputFollower follower;
    bool is_refused = false;  // The rendition has viewers, and the node no cores for it.
  };
  // The states in which it does not.
  struct Paused {};
  struct Failed {};  // Final.
  using State =
      std::variant<Encoding, Pausing, Backfilling, Skipping, Retiring, Following, Paused, Failed>;

  // The last pause, which lasts until the rendition is live again.
  struct Pause {
    MonotonicTime start_time;
    bool has_interrupted_backfill = false;
  };

  [[nodiscard]] bool is_skipping() const { return std::holds_alternative<Skipping>(state_); }
  [[nodiscard]] bool is_following() const { return std::holds_alternative<Following>(state_); }
  [[nodiscard]] const pb::ChannelConfig& get_channel() const;
  [[nodiscard]] log::BatchSchedule get_schedule() const;
  [[nodiscard]] const pb::RenditionConfig& get_config() const;
  // The URL name of the last submitted record: a broadcast's first frame changes it.
  [[nodiscard]] std::string format_name() const;
  [[nodiscard]] Duration get_lag() const;  // See InputTracker.
  [[nodiscard]] double get_cores(bool shares_decoder) const;
  void read_from(LogIndex next_index);
  void observe_frame_commit(LogIndex commit_index);
  void commit_pause();
  void skip_to_live_edge(LogIndex next_index);
  void submit_jobs();
  // Returns false if no record can be processed now.
  bool process_next_record();
  void submit_job(pb::Record record);
  [[nodiscard]] bool ends_batch(Duration start, Duration end) const;
  void submit_replay(pb::Record record);
  void skip_record(pb::Record record);
  void encode_session_tail(LogIndex end_index, std::uint32_t fps);
  // `checkpoint` is at a segment boundary, and has no encoder state.
  void begin_generation(pb::Checkpoint checkpoint);
  // Requires that encoded_ is at a segment boundary, and that no job is pending.
  void follow_input(bool is_on_air);
  // Appends the follower's state, if that has changed.
  void commit_start_point();
  void queue_job(Job job);
  void restart_encoder(const std::string& cause);
  void discard_input();  // Everything after encoded_, with the encoder.
  void record_error(std::string_view event_name, const std::string& error);
  void complete_job(codec::EncoderOutput output);
  void append_chunk(MonotonicTime deadline = kDistantPast);
  void update_single_frame_request();
  // True if `channel end` waits for a pause that is too long to backfill. Skipping needs no cores.
  [[nodiscard]] bool is_end_overdue() const;
  void start_backfill();
  void advance_backfill(MonotonicTime start_time);
  void send_checkpoint();

  Context& context_;
  LogId log_id_;
  log::Writer writer_;
  log::MovePolicy move_policy_;
  NodeId frame_source_;
  State state_;
  std::unique_ptr<log::FrameReader> reader_;  // Null while paused or failed.
  pb::Checkpoint submitted_;                  // After the last job.
  pb::Checkpoint encoded_;                    // After the last completed job.
  InputTracker input_{context_, encoded_.fps()};
  RenditionDemand demand_{context_, log_id_, encoded_};
  EncoderQueue encoder_{context_};
  std::uint32_t batch_frame_count_ = 0;  // Of the jobs since the last one that ends a chunk.
  bool shares_decoder_ = false;
  bool is_ladder_idle_ = false;  // As the last heartbeat reply said.
  bool stops_at_keyframe_ = false;
  Sequence retention_floor_ = 0;
  Pause pause_{context_.get_time()};
  MonotonicTime progress_time_ = context_.get_time();  // When the encoder was last idle or done.
  pb::Chunk chunk_;                                    // Output that has not been appended.
  // Scheduled while a job has completed since the last chunk.
  Timer chunk_timer_{context_.get_timers(), [this] { append_chunk(); }};
  CheckpointSender checkpoint_sender_{context_, log_id_};
  LogIndex session_end_index_ = 0;  // The latest `end_index` of encode_session_tail().
  Duration encoded_cost_{};
  Duration run_time_{};
  MonotonicTime late_segment_time_ = kDistantPast;  // When a last frame had to queue.
  std::map<NodeId, bool> off_air_replies_;          // By replica.
  StaleOutputSender stale_output_sender_{context_, log_id_};
};

}  // namespace vmesh::transcode
