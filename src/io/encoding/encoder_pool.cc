#include "encoding/encoder_pool.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <condition_variable>
#include <ctime>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "core/error.h"
#include "core/time.h"
#include "encoding/encoder_factory.h"
#include "runtime/encoder_results.h"
#include "system/system.h"

namespace vmesh::codec {
namespace {

constexpr double kMaxCores = 4096;
constexpr int kCheapNiceIncrement = 2;
// Budget that a fractional pool may carry over while jobs wait, so that late wake-ups do not waste
// it. A busy host delays a thread of low priority by several scheduler periods.
constexpr Duration kBudgetCarryOver = 200ms;
// A timer encoder sleeps once for the jobs of a turn. Another encoder may wait that long for its
// thread, unless the pool has one to spare.
constexpr Duration kMaxSharedTurnCost = 5ms;
constexpr Duration kMaxTurnCost = 50ms;

void burn_cpu(Duration end_cpu_time, const std::atomic<bool>& stopped) {
  while (!stopped) {
    const Duration remaining = end_cpu_time - read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
    if (remaining <= Duration::zero()) return;
    // Reading the CPU clock is a system call, so the inner loop reads the monotonic clock.
    const MonotonicTime end_time = MonotonicClock::now() + std::min<Duration>(remaining, 1ms);
    while (MonotonicClock::now() < end_time) {
    }
  }
}

struct EncoderSlot {
  EncoderId id = 0;
  EncoderParameters parameters;
  std::shared_ptr<TranscodeWorker> worker;  // The same for all encoders of a channel.
  std::unique_ptr<Encoder> encoder;         // Used only by the thread that runs the current job.
  EncoderFinished result;                   // Likewise. Has the outputs that are not reported yet.
  MonotonicTime result_start_time;          // Likewise. When the first of those jobs started.
  std::deque<std::deque<EncoderJob>> batches;
  bool scheduled = false;  // In a RunQueue, or running.
  int turn_count = 0;      // Since it was last at the back of its RunQueue.
  std::atomic<bool> stopped = false;
};
using SlotPointer = std::shared_ptr<EncoderSlot>;

struct RunQueue {
  std::size_t max_thread_count = 1;
  int nice_increment = 0;
  std::deque<SlotPointer> slots;
  std::size_t running_count = 0;
  MonotonicTime next_start_time = kDistantPast;  // Enforces a fractional budget.
  std::condition_variable changed;
  std::vector<std::thread> threads;
};

// A real transcoder is costly whatever its configuration claims.
bool is_cheap(const EncoderParameters& parameters) {
  return parameters.cpu_us_per_frame == 0 && parameters.width == 0;
}

Duration get_cost(const EncoderSlot& slot, const EncoderJob& job) {
  return std::chrono::microseconds(job.frame && !job.replay ? slot.parameters.cpu_us_per_frame : 0);
}

// If the encoders that cannot pause exceed the cores, each priority gets twice the turns of the one
// below it.
int get_turn_limit(const EncoderSlot& slot, const RunQueue& queue) {
  int lowest_rank = slot.parameters.priority_rank;
  for (const SlotPointer& other : queue.slots) {
    lowest_rank = std::min(lowest_rank, other->parameters.priority_rank);
  }
  return 1 << (slot.parameters.priority_rank - lowest_rank);
}

// The jobs that a thread runs before it turns to the next encoder.
struct Turn {
  std::vector<EncoderJob> jobs;
  Duration cost{};
  bool ends_batch = true;
};

// Takes at least one job, and further ones of its batch within `max_cost`.
Turn take_turn(EncoderSlot& slot, std::optional<Duration> max_cost) {
  std::deque<EncoderJob>& batch = slot.batches.front();
  Turn turn;
  do {
    turn.cost += get_cost(slot, batch.front());
    turn.jobs.push_back(std::move(batch.front()));
    batch.pop_front();
  } while (max_cost && !batch.empty() && turn.cost + get_cost(slot, batch.front()) <= *max_cost);
  turn.ends_batch = batch.empty();
  if (turn.ends_batch) slot.batches.pop_front();
  return turn;
}

}  // namespace

class EncoderPool::Implementation {
 public:
  Implementation(const EncoderPoolOptions& options, ResultHandler result_handler)
      : options_(options), result_handler_(std::move(result_handler)) {
    if (std::isnan(options.cores) || options.cores <= 0 || options.cores > kMaxCores) {
      throw Error("bad_config", "cores={}, expected above 0 and at most {}", options.cores,
                  kMaxCores);
    }
    costly_queue_.max_thread_count = static_cast<std::size_t>(std::ceil(options.cores));
    costly_queue_.nice_increment = kEncoderNiceIncrement;
    cheap_queue_.nice_increment = kCheapNiceIncrement;
  }

  void stop_threads() {
    {
      const std::lock_guard lock(mutex_);
      stopping_ = true;
      while (!slots_.empty()) remove_slot(slots_.begin()->first);
    }
    for (RunQueue* queue : {&costly_queue_, &cheap_queue_}) {
      queue->changed.notify_all();
      for (std::thread& thread : queue->threads) thread.join();
    }
  }

  void start_encoder(StartEncoder effect) {
    auto slot = std::make_shared<EncoderSlot>();
    slot->id = effect.encoder_id;
    slot->parameters = std::move(effect.parameters);
    const std::lock_guard lock(mutex_);
    remove_slot(effect.encoder_id);
    const auto sibling = std::ranges::find_if(slots_, [&](const auto& entry) {
      return entry.second->parameters.channel == slot->parameters.channel;
    });
    slot->worker =
        sibling == slots_.end() ? std::make_shared<TranscodeWorker>() : sibling->second->worker;
    if (!stopping_) slots_[effect.encoder_id] = std::move(slot);
  }

  void add_batch(RunEncoder effect) {
    std::unique_lock lock(mutex_);
    const auto entry = slots_.find(effect.encoder_id);
    if (entry == slots_.end() || effect.jobs.empty()) return;
    const SlotPointer& slot = entry->second;
    slot->batches.emplace_back(std::make_move_iterator(effect.jobs.begin()),
                               std::make_move_iterator(effect.jobs.end()));
    if (std::exchange(slot->scheduled, true)) return;
    RunQueue& queue = is_cheap(slot->parameters) ? cheap_queue_ : costly_queue_;
    if (queue.slots.empty() && queue.running_count == 0) {
      queue.next_start_time = std::max(queue.next_start_time, MonotonicClock::now());
    }
    queue.slots.push_back(slot);
    if (queue.threads.size() <
        std::min(queue.max_thread_count, queue.running_count + queue.slots.size())) {
      queue.threads.emplace_back([this, &queue] { run_thread(queue); });
    }
    lock.unlock();
    queue.changed.notify_one();
  }

  void stop_encoder(EncoderId encoder_id) {
    const std::lock_guard lock(mutex_);
    remove_slot(encoder_id);
  }

  void set_hung(bool hung) {
    const std::lock_guard lock(mutex_);
    hung_ = hung;
    costly_queue_.changed.notify_all();
    cheap_queue_.changed.notify_all();
  }

 private:
  // Requires mutex_.
  void remove_slot(EncoderId encoder_id) {
    const auto entry = slots_.extract(encoder_id);
    if (entry.empty()) return;
    entry.mapped()->stopped = true;
    std::erase(costly_queue_.slots, entry.mapped());
    std::erase(cheap_queue_.slots, entry.mapped());
    slot_stopped_.notify_all();
  }

  // Returns the next encoder that may run a job, or null when the pool stops.
  SlotPointer wait_for_slot(RunQueue& queue, std::unique_lock<std::mutex>& lock) {
    while (!stopping_) {
      if (hung_ || queue.slots.empty()) {
        queue.changed.wait(lock);
      } else if (const auto start_time = queue.next_start_time;
                 MonotonicClock::now() < start_time) {
        queue.changed.wait_until(lock, start_time);
      } else {
        SlotPointer slot = std::move(queue.slots.front());
        queue.slots.pop_front();
        return slot;
      }
    }
    return nullptr;
  }

  // The thread count alone enforces an integral budget.
  void charge_budget(RunQueue& queue, Duration cost) const {
    if (options_.cores == std::ceil(options_.cores)) return;
    queue.next_start_time =
        std::max(queue.next_start_time, MonotonicClock::now() - kBudgetCarryOver) +
        from_seconds(to_seconds(cost) / options_.cores);
  }

  void run_thread(RunQueue& queue) {
    pthread_setname_np(pthread_self(), "vmesh-encoder");
    lower_thread_priority(queue.nice_increment);
    std::unique_lock lock(mutex_);
    Duration timer_excess{};
    while (const SlotPointer slot = wait_for_slot(queue, lock)) {
      Turn turn = take_turn(*slot, get_max_turn_cost(*slot));
      charge_budget(queue, turn.cost);
      ++queue.running_count;
      run_turn(slot, std::move(turn), timer_excess, lock);
      --queue.running_count;
      if (slot->scheduled && ++slot->turn_count < get_turn_limit(*slot, queue)) {
        queue.slots.push_front(slot);
      } else {
        slot->turn_count = 0;
        if (slot->scheduled) queue.slots.push_back(slot);
      }
      if (queue.slots.empty()) timer_excess = {};
    }
  }

  // Only a timer encoder needs a wakeup for its next turn. Requires mutex_.
  [[nodiscard]] std::optional<Duration> get_max_turn_cost(const EncoderSlot& slot) const {
    if (options_.cost_mode != CostMode::kTimer || slot.parameters.codec != pb::CODEC_SYNTHETIC) {
      return std::nullopt;
    }
    const auto is_costly = [](const auto& entry) { return !is_cheap(entry.second->parameters); };
    const auto costly_count = static_cast<double>(std::ranges::count_if(slots_, is_costly));
    return costly_count + 1 <= options_.cores ? kMaxTurnCost : kMaxSharedTurnCost;
  }

  // Releases `lock` while the jobs run. Clears slot->scheduled if it has no further job.
  void run_turn(const SlotPointer& slot, Turn turn, Duration& timer_excess,
                std::unique_lock<std::mutex>& lock) {
    lock.unlock();
    if (slot->result.outputs.empty()) slot->result_start_time = MonotonicClock::now();
    run_jobs(*slot, turn, timer_excess);
    EncoderFinished& result = slot->result;
    const bool has_failed = !result.error.empty();
    lock.lock();
    NextJob next_job = turn.ends_batch ? NextJob::kNextBatch : NextJob::kSameBatch;
    if (slot->batches.empty()) next_job = NextJob::kNone;
    lock.unlock();
    if (!slot->stopped && (has_failed || result.outputs.back().needs_replay ||
                           is_result_due(turn.jobs.back(), next_job,
                                         MonotonicClock::now() - slot->result_start_time))) {
      result.encoder_id = slot->id;
      result_handler_(std::exchange(result, {}));
    }
    turn.jobs.clear();
    lock.lock();
    if (has_failed && !slot->stopped) remove_slot(slot->id);
    slot->scheduled = !slot->stopped && !slot->batches.empty();
  }

  // The cost includes the encoder's own work. A real encoder has no other.
  // `timer_excess` is how much longer than their costs the preceding turns slept.
  void run_jobs(EncoderSlot& slot, const Turn& turn, Duration& timer_excess) {
    const Duration cost =
        slot.parameters.codec == pb::CODEC_SYNTHETIC ? turn.cost : Duration::zero();
    const bool burns_cpu = options_.cost_mode == CostMode::kCpu && cost > Duration::zero();
    const MonotonicTime start_time = MonotonicClock::now();
    const Duration end_cpu_time = burns_cpu ? read_cpu_time(CLOCK_THREAD_CPUTIME_ID) + cost : cost;
    try {
      if (!slot.encoder) slot.encoder = create_encoder(slot.parameters, slot.worker);
      for (const EncoderJob& job : turn.jobs)
        slot.result.outputs.push_back(slot.encoder->encode(job));
    } catch (const std::exception& error) {
      slot.result.error = error.what();
    }
    if (burns_cpu) {
      burn_cpu(end_cpu_time, slot.stopped);
    } else if (cost > Duration::zero()) {
      const MonotonicTime end_time = start_time + cost - timer_excess;
      if (MonotonicClock::now() < end_time) {
        std::unique_lock lock(mutex_);
        slot_stopped_.wait_until(lock, end_time, [&slot] { return slot.stopped.load(); });
      }
      timer_excess = std::clamp<Duration>(MonotonicClock::now() - end_time, {}, kBudgetCarryOver);
    }
    slot.result.run_time += MonotonicClock::now() - start_time;
  }

  const EncoderPoolOptions options_;
  const ResultHandler result_handler_;
  std::mutex mutex_;  // Guards the members below, and `batches` and `scheduled` of each slot.
  std::condition_variable slot_stopped_;
  std::map<EncoderId, SlotPointer> slots_;
  RunQueue costly_queue_;
  RunQueue cheap_queue_;
  bool hung_ = false;
  bool stopping_ = false;
};

EncoderPool::EncoderPool(const EncoderPoolOptions& options, ResultHandler result_handler)
    : implementation_(std::make_unique<Implementation>(options, std::move(result_handler))) {}

EncoderPool::~EncoderPool() { implementation_->stop_threads(); }

void EncoderPool::execute(StartEncoder effect) {
  implementation_->start_encoder(std::move(effect));
}
void EncoderPool::execute(RunEncoder effect) { implementation_->add_batch(std::move(effect)); }
void EncoderPool::execute(const StopEncoder& effect) {
  implementation_->stop_encoder(effect.encoder_id);
}
void EncoderPool::set_hung(bool hung) { implementation_->set_hung(hung); }

}  // namespace vmesh::codec
