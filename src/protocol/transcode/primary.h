#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "log/frame_reader.h"
#include "log/move_policy.h"
#include "log/writer.h"
#include "runtime/inputs.h"
#include "transcode/checkpoint_sender.h"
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
  void handle_encoder_result(EncoderFinished result);
  void handle_tick();

  // Commits a pause. The primary keeps its lease, and stops encoding. It first finishes a segment
  // that has a part, since viewers may be playing that.
  void pause();
  // Backfills after a short pause. Starts a new generation after a long pause or a slow backfill.
  void resume();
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
  // Requires is_running().
  [[nodiscard]] const NodeId& get_frame_source() const { return reader_->get_source(); }
  [[nodiscard]] EncoderId get_encoder_id() const { return encoder_id_; }
  [[nodiscard]] bool is_running() const { return reader_ != nullptr; }
  [[nodiscard]] bool is_pausing() const { return is_pausing_; }
  // True if received frames wait for the encoder. Otherwise, and during a replay, a growing backlog
  // says nothing about the CPU.
  [[nodiscard]] bool is_waiting_for_encoder() const;
  [[nodiscard]] bool has_failed() const { return failed_; }
  // Media time of the committed frames that have not been encoded.
  [[nodiscard]] Duration get_backlog() const;
  // True if a frame was committed recently.
  [[nodiscard]] bool is_on_air() const;
  // Cores that encoding in real time takes. 0 while no frames arrive.
  [[nodiscard]] double get_required_cores() const { return get_cores(false); }
  // The same on this node, where another rendition's load may include the decoder.
  [[nodiscard]] double get_load() const { return get_cores(shares_decoder_); }
  void set_shares_decoder(bool shares_decoder) { shares_decoder_ = shares_decoder; }
  // Estimated viewers, as the current replicas last reported them.
  [[nodiscard]] std::uint64_t get_audience() const;
  // CPU time of all frames encoded so far, at the configured cost.
  [[nodiscard]] Duration get_encoded_cost() const { return encoded_cost_; }
  // The time that the encoder took for those of them that have a cost.
  [[nodiscard]] Duration get_run_time() const { return run_time_; }

 private:
  // An input record that the encoder is working on.
  struct Job {
    pb::Checkpoint checkpoint;  // After the record, without encoder_state.
    bool runs_encoder = false;
    bool has_frame = false;
    bool begins_session = false;
    bool replay = false;  // The record precedes the checkpoint, and only restores the decoder.
    std::optional<std::uint32_t> segment_duration_us;  // Set if the record ends a segment.
    std::optional<std::uint32_t> part_duration_us;     // Set if it ends a part.
  };

  [[nodiscard]] const pb::RenditionConfig& get_config() const;
  [[nodiscard]] std::string format_name() const;  // As in URLs.
  [[nodiscard]] double get_cores(bool shares_decoder) const;
  void read_from(LogIndex next_index);
  void observe_frame_commit(LogIndex commit_index);
  void commit_pause();
  void skip_to_live_edge(LogIndex next_index);
  void submit_jobs();
  void submit_job(pb::Record record);
  void submit_replay(pb::Record record);
  void skip_record(pb::Record record);
  void encode_session_tail(LogIndex end_index, std::uint32_t fps);
  void begin_generation(LogIndex input_index, Sequence next_sequence);
  void run_encoder(codec::EncoderJob job);
  void start_encoder();
  void restart_encoder(const std::string& cause);
  void stop_encoder();
  void discard_input();  // Everything after encoded_, with the encoder.
  void record_error(std::string_view event_name, const std::string& error);
  void complete_job(codec::EncoderOutput output);
  [[nodiscard]] bool is_chunk_complete() const;
  void append_chunk();
  void update_single_frame_request();
  // True if `channel end` waits for a pause that is too long to backfill. Skipping needs no cores.
  [[nodiscard]] bool is_end_overdue() const;
  void start_backfill();
  void advance_backfill();
  void send_checkpoint();

  Context& context_;
  LogId log_id_;
  log::Writer writer_;
  log::MovePolicy move_policy_;
  NodeId frame_source_;
  std::unique_ptr<log::FrameReader> reader_;
  EncoderId encoder_id_ = 0;  // 0 while no encoder runs.
  bool skipping_ = false;     // Discarding frames up to the next segment boundary.
  pb::Checkpoint skipped_;    // The random access points among those frames.
  bool has_video_ = true;
  bool media_session_ended_ = false;
  bool failed_ = false;
  bool shares_decoder_ = false;
  bool stops_at_keyframe_ = false;
  bool is_pausing_ = false;
  pb::Checkpoint submitted_;  // After the last job.
  pb::Checkpoint encoded_;    // After the last completed job.
  std::deque<Job> jobs_;
  Sequence retention_floor_ = 0;
  MonotonicTime pause_time_ = context_.get_time();
  MonotonicTime progress_time_ = context_.get_time();  // When the encoder was last idle or done.
  pb::Chunk chunk_;                                    // Output that has not been appended.
  std::optional<MonotonicTime> chunk_start_time_;
  std::uint32_t chunk_frame_count_ = 0;
  CheckpointSender checkpoint_sender_{context_, log_id_};
  std::optional<MonotonicTime> backfill_start_time_;
  bool has_interrupted_backfill_ = false;  // Since pause_time_.
  LogIndex session_end_index_ = 0;         // The latest `end_index` of encode_session_tail().
  LogIndex frame_commit_index_ = 0;
  MonotonicTime frame_commit_time_ = kDistantPast;
  std::uint32_t fps_;
  Duration encoded_cost_{};
  Duration run_time_{};
  MonotonicTime late_segment_time_ = kDistantPast;  // When a last frame had to queue.
  std::map<NodeId, std::uint32_t> audiences_;       // By replica.
  std::map<NodeId, bool> off_air_replies_;          // By replica.
  StaleOutputSender stale_output_sender_{context_, log_id_};
};

}  // namespace vmesh::transcode
