#pragma once

#include <map>
#include <vector>

#include "runtime/effects.h"
#include "runtime/timer_queue.h"

namespace vmesh {

// Holds messages that nobody waits for until another one goes to the same peer. They then share its
// packet, and wake neither process.
class PiggybackQueue {
 public:
  // `effects` receives the messages. It and `timers` outlive the queue.
  PiggybackQueue(TimerQueue& timers, std::vector<Effect>& effects)
      : timers_(timers), effects_(effects) {}

  // `message` is sent at `deadline` at the latest.
  void push_message(SendMessage message, MonotonicTime deadline);
  // Inserts the messages of each peer that `effects` sends to, before the first such effect.
  void attach_messages();

 private:
  struct Peer {
    Peer(PiggybackQueue& queue, const NodeId& id)
        : timer(queue.timers_,
                [&queue, id] { queue.release_messages(id, queue.effects_.size()); }) {}

    std::vector<SendMessage> messages;
    Timer timer;
  };

  void release_messages(const NodeId& peer, std::size_t effect_index);

  TimerQueue& timers_;
  std::vector<Effect>& effects_;
  std::map<NodeId, Peer> peers_;
};

}  // namespace vmesh
