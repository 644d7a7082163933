#include "verifier.h"

#include <fmt/format.h>

namespace vmesh::bench {
namespace {

constexpr std::size_t kMaxJobCount = 4096;

// 64 bits of the chain identify it, and keep the history small.
std::string format_state(const EncoderState& state) {
  return fmt::format("{:016x}:{}", parse_integer(state.chain.substr(0, 8)), state.rate_debt);
}

}  // namespace

Verifier::Verifier(History& history) : history_(history), thread_([this] { process_jobs(); }) {}

Verifier::~Verifier() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  thread_.join();
}

std::optional<SegmentMetadata> Verifier::submit_segment(const Stream& stream, std::int64_t sequence,
                                                        const EncoderConfig& config,
                                                        const std::deque<Session>& sessions,
                                                        HttpResponse& response) {
  std::optional<SegmentMetadata> metadata = parse_segment(response.body);
  Job job{.record = {{"channel", stream.channel},
                     {"rendition", stream.rendition},
                     {"sequence", sequence},
                     {"hash", response.body_hash}},
          .body = std::move(response.body),
          .config = config,
          .metadata = metadata};
  for (const Session& session : sessions) {
    if (metadata && session.schedule.session_id == metadata->session_id) job.session = session;
  }
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return jobs_.size() < kMaxJobCount; });
  jobs_.push_back(std::move(job));
  condition_.notify_all();
  return metadata;
}

std::string_view Verifier::compute_verdict(const Job& job) {
  if (!job.metadata) return "malformed";
  if (job.record["sequence"] != job.metadata->sequence) return "wrong_sequence";
  if (!job.session) return "unknown_session";
  const std::uint64_t sent_count = job.session->sent_count;
  if (job.metadata->first_frame_index > sent_count ||
      job.metadata->salts.size() > sent_count - job.metadata->first_frame_index) {
    return "unsent_frames";
  }
  if (std::ranges::count(job.metadata->salts, 0) > 0) return "zero_salt";
  const auto get_payload = [&](std::uint64_t index) {
    return job.session->generate_payload(index);
  };
  return encode_segment(job.config, *job.metadata, get_payload) == job.body ? "correct"
                                                                            : "wrong_bytes";
}

void Verifier::process_jobs() {
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    if (jobs_.empty()) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    condition_.notify_all();

    job.record["verdict"] = compute_verdict(job);
    if (job.metadata) {
      job.record.update({{"session_id", job.metadata->session_id},
                         {"first_frame_index", job.metadata->first_frame_index},
                         {"frame_count", job.metadata->salts.size()},
                         {"initial_state", format_state(job.metadata->initial_state)},
                         {"final_state", format_state(job.metadata->final_state)}});
    }
    if (job.session && job.session->channel->low_latency) {
      job.record["frame_hashes"] = hash_frame_records(get_frame_records(job.body));
    }
    history_.write_record("segment", std::move(job.record));
  }
}

}  // namespace vmesh::bench
