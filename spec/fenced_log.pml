/*
 * The fenced log: acquire, append, recovery, peer copy, restarts, replica replacement and the
 * merge of two tails. tests/sim/README.md lists the abstractions and the bounds.
 *
 * A request and its reply are one step. A step may happen at any time, repeatedly or never, and its
 * reply may be lost, which covers delay, duplication and reordering. Leases are absent: any writer
 * may try to acquire at any time. A writer forgets its replies at each commit, so it also stands for
 * a replica or a reader that applies the commit rule to copies of some of them.
 * Each WITHOUT_* macro removes one safeguard.
 */

#ifndef WRITERS
#define WRITERS 2 /* Each acquires at most once. At most 7. */
#endif
#ifndef RECORDS
#define RECORDS 1 /* Per writer, including its epoch-start record. WRITERS * RECORDS <= 10. */
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef REPLACEMENT
#define REPLACEMENT 0 /* 1 replaces replica 2 with replica 3. */
#endif
#ifndef MERGE
#define MERGE 0 /* 1 continues without replica 2. The last writer then runs only after the merge. */
#endif
#ifndef STALE_EVIDENCE
#define STALE_EVIDENCE 0 /* 1 lets a replica return to a host that has its earlier disk and evidence. */
#endif
#ifndef KEEPS_EVIDENCE
#define KEEPS_EVIDENCE 0 /* 1 also rolls disks back under evidence that survives. */
#endif
#ifndef CAN_ABORT
#define CAN_ABORT 1 /* 0 never returns from the joint phase to the old set. */
#endif
#ifndef RESTARTING_SET
#define RESTARTING_SET 15 /* Bit mask of the replicas that may restart. */
#endif
#ifndef INITIAL_HOLDER
#define INITIAL_HOLDER 0 /* 1 starts with writer 0 as the holder of epoch 1. */
#endif
#define REPLICAS (3 + REPLACEMENT)

/* A log is an integer with one octal digit per record: its epoch. Record 1 is the lowest digit. */
#define PREFIX(log, length) ((log) & ((1 << (3 * (length))) - 1))
#define EPOCH_AT(log, index) ((index) == 0 -> 0 : ((log) >> (3 * ((index) - 1))) & 7)
#define TAIL(log, length) (16 * EPOCH_AT(log, length) + (length)) /* Orders by (epoch, index). */
#define REPLICA_TAIL(r) TAIL(replica[r].log, replica[r].length)
#define RAISE(variable, value) variable = ((value) > variable -> (value) : variable)

/* Sets of replicas are bit masks. */
#define BIT(r) (1 << (r))
#define OLD_SET 7
#define NEW_SET 11
#define INITIAL 1
#define JOINT 2
#define FINAL 3
#if MERGE
#define SEALED JOINT
#define SURVIVORS 3
#ifdef WITHOUT_SEAL
#define SEALED_SET OLD_SET
#else
#define SEALED_SET 0
#endif
#define CURRENT_SET(number) \
  ((number) == FINAL -> SURVIVORS : ((number) == SEALED -> SEALED_SET : OLD_SET))
#define NEXT_SET(number) CURRENT_SET(number)
#else
#define CURRENT_SET(number) ((number) == FINAL -> final_set : OLD_SET)
#define NEXT_SET(number) ((number) == JOINT -> NEW_SET : CURRENT_SET(number))
#endif
#ifdef WITHOUT_EPOCH_GAP
#define MERGE_EPOCH 0
#else
#define MERGE_EPOCH 6
#endif
#define MEMBERS(number) (CURRENT_SET(number) | NEXT_SET(number))
#define HAS_TWO(mask) (((mask) & ((mask) - 1)) != 0)
#ifdef WITHOUT_JOINT_QUORUM
#define IS_QUORUM(mask, number) HAS_TWO((mask) & CURRENT_SET(number))
#else
#define IS_QUORUM(mask, number) \
  (HAS_TWO((mask) & CURRENT_SET(number)) && HAS_TWO((mask) & NEXT_SET(number)))
#endif
#define IS_JOINING(r) (replica[r].membership == JOINT && (r) == 3)
#define SET_IF_MEMBER(set, r) (((set) & BIT(r)) -> (set) : 0)
#define OWN_SETS(r) \
  (SET_IF_MEMBER(CURRENT_SET(replica[r].membership), r) | \
   SET_IF_MEMBER(NEXT_SET(replica[r].membership), r))
#define RECONCILIATION_PEERS(r) (IS_JOINING(r) -> OLD_SET : OWN_SETS(r) & ~BIT(r))

typedef Replica {
  int log;
  byte length;
  byte promised_epoch;
  byte membership;
  byte incarnation[REPLICAS]; /* Highest known, including its own. */
  bool is_active;
  byte reconciled_peers; /* Peers that accepted its incarnation. */
  byte restarted_peers;  /* Those of them that have since announced a new incarnation. */
  byte required_tail     /* The most recent tail that those peers reported. */
}

typedef Writer {
  byte epoch;
  byte membership; /* Under which `voters` answered. */
  bool is_holder;
  int log; /* The adopted log, then its own records. The protocol reads only the last epoch. */
  byte adopted_length;
  byte commit_count;
  byte voters;
  int voter_log[REPLICAS];
  byte voter_length[REPLICAS]; /* A candidate: the voter's tail. A holder: its synced index. */
  byte incarnation[REPLICAS]
}

Replica replica[REPLICAS];
Writer writer[WRITERS];
byte controller_membership = INITIAL;
byte final_set;
bool is_named_process; /* Replica 3 has not restarted since the joint membership was written. */
bool was_new_member_active; /* The controller may act on an old report. */
byte restart_count;
byte damaged_replicas; /* Those that lost synced data and have not reconciled since. */
Replica earlier_replica;  /* STALE_EVIDENCE: what the earlier host has kept. */
byte earlier_replica_set; /* The replica that it belongs to. */
byte outranked_replicas;  /* Those that have returned to it and not reconciled since. */

/* MERGE: the reports of replicas 0 and 1, and the controller's decision. */
byte reported_tail[2];
byte reported_promise[2];
byte reported_commit_index; /* The highest that a record of either carries. */
byte merged_tail;
byte first_renamed_index; /* Lower records keep their name. */

/* History, which only the assertions read. */
int committed_log;
byte committed_length;
byte listed_length; /* MERGE: viewers may have seen these records under the old name. */
bool has_lost_seal; /* A survivor was rolled back after its report, and may have voted again. */
byte held_epochs;
bool has_lost_suffix; /* A survivor of the merge was rolled back, so only one disk was intact. */

hidden byte i;
hidden byte synced_replicas;
hidden byte best_voter;
hidden byte stored_index;
hidden byte copied_epoch;
hidden byte is_proven;

inline record_commit(new_log, new_length) {
  if
  :: new_length > committed_length ->
     assert(PREFIX(new_log, committed_length) == committed_log);
     committed_log = PREFIX(new_log, new_length);
     committed_length = new_length
  :: else -> assert(PREFIX(new_log, new_length) == PREFIX(committed_log, new_length))
  fi
}

/* Two intact disks prove the commit of every listed record. */
#define ASSERT_LISTED_NAMES \
  assert(controller_membership != FINAL || has_lost_suffix || has_lost_seal || \
         listed_length < first_renamed_index)

inline discard_vote(w, r) {
  writer[w].voters = writer[w].voters & ~BIT(r);
  writer[w].voter_log[r] = 0;
  writer[w].voter_length[r] = 0
}

/* Forgetting the incarnations too only adds behaviors, and saves states. */
inline discard_votes(w) {
  for (i : 0 .. REPLICAS - 1) {
    discard_vote(w, i);
    writer[w].incarnation[i] = 0
  }
  skip
}

/* Counts a vote or an acknowledgement of replica r, and discards those of older incarnations. */
inline receive_reply(w, r, reply_log, reply_length) {
  /* A replica answers only requests with its membership number, so the writer used that one. */
  if
  :: writer[w].membership != replica[r].membership ->
#ifdef WITHOUT_MEMBERSHIP_CHECK
     writer[w].membership = (writer[w].voters == 0 -> replica[r].membership : writer[w].membership)
#else
     writer[w].membership = replica[r].membership;
     discard_votes(w)
#endif
  :: else
  fi
#ifndef WITHOUT_INCARNATION_CHECK
  for (i : 0 .. REPLICAS - 1) {
    if
    :: replica[r].incarnation[i] > writer[w].incarnation[i] ->
       writer[w].incarnation[i] = replica[r].incarnation[i];
       discard_vote(w, i)
    :: else
    fi
  }
#endif
  if
  :: replica[r].incarnation[r] >= writer[w].incarnation[r] ->
     writer[w].voters = writer[w].voters | BIT(r);
     writer[w].voter_log[r] = reply_log;
     RAISE(writer[w].voter_length[r], reply_length)
  :: else
  fi
}

/* Stores a record, after truncating a conflicting suffix. */
inline store_record(r, index, record_epoch) {
  if
  :: replica[r].length < index || EPOCH_AT(replica[r].log, index) != record_epoch ->
     replica[r].log = PREFIX(replica[r].log, index - 1) | (record_epoch << (3 * (index - 1)));
     replica[r].length = index
  :: else
  fi
}

inline restart_reconciliation(r) {
  replica[r].reconciled_peers = 0;
  replica[r].restarted_peers = 0;
  replica[r].required_tail = 0
}

#define IS_VOTER(r) (replica[r].is_active && (MEMBERS(replica[r].membership) & BIT(r)))

#ifdef WITHOUT_STRICT_GRANT
#define CAN_GRANT(w, r) (writer[w].epoch >= replica[r].promised_epoch)
#else
#define CAN_GRANT(w, r) (writer[w].epoch > replica[r].promised_epoch)
#endif

#ifdef WITHOUT_FENCING
#define IS_UNFENCED(w, r) true
#else
#define IS_UNFENCED(w, r) (writer[w].epoch >= replica[r].promised_epoch)
#endif

#ifdef WITHOUT_PREDECESSOR_CHECK
#define HAS_PREDECESSOR(w, r, index) (replica[r].length >= (index) - 1)
#else
#define HAS_PREDECESSOR(w, r, index) \
  (replica[r].length >= (index) - 1 && \
   EPOCH_AT(replica[r].log, (index) - 1) == EPOCH_AT(writer[w].log, (index) - 1))
#endif

#define RECORD_INDEX (writer[w].adopted_length + offset)
#define HAS_STARTED (!MERGE || w < WRITERS - 1 || replica[r].membership == FINAL)
#define CAN_REQUEST \
  (offset == 1 && !writer[w].is_holder && IS_VOTER(r) && HAS_STARTED && CAN_GRANT(w, r))
/* MERGE: each record after an epoch's first is a commit record, which follows its predecessor's
   commit. A record is listed once a commit record after it is committed. */
#define HAS_SENT (!MERGE || offset <= writer[w].commit_count + 1)
#ifdef WITHOUT_COMMIT_RECORD
#define LISTED_INDEX RECORD_INDEX
#else
#define LISTED_INDEX (offset > 1 -> RECORD_INDEX - 1 : 0)
#endif
#define CAN_APPEND \
  (writer[w].is_holder && HAS_SENT && IS_VOTER(r) && IS_UNFENCED(w, r) && \
   HAS_PREDECESSOR(w, r, RECORD_INDEX))

inline append_record() {
  RAISE(replica[r].promised_epoch, writer[w].epoch);
  stored_index = RECORD_INDEX;
  store_record(r, stored_index, writer[w].epoch)
}

/* The requests of writer w to replica r, for the writer's record number `offset`. */
proctype Requests(byte w; byte r; byte offset) {
end:
  do
  :: d_step { CAN_REQUEST -> replica[r].promised_epoch = writer[w].epoch }
  :: d_step {
       CAN_REQUEST ->
       replica[r].promised_epoch = writer[w].epoch;
       receive_reply(w, r, replica[r].log, replica[r].length);
       skip
     }
  /* Without restarts, a reply can only add commits, so its loss adds no violation. */
  :: d_step { CAN_APPEND && (RESTARTS > 0 || offset <= writer[w].commit_count) -> append_record() }
  :: d_step {
       CAN_APPEND && offset > writer[w].commit_count ->
       append_record();
       receive_reply(w, r, 0, RECORD_INDEX);
       assert(PREFIX(replica[r].log, RECORD_INDEX) == PREFIX(writer[w].log, RECORD_INDEX));
       synced_replicas = 0;
       for (i : 0 .. REPLICAS - 1) {
         synced_replicas =
             synced_replicas | (writer[w].voter_length[i] >= RECORD_INDEX -> BIT(i) : 0)
       }
       if
       :: IS_QUORUM(synced_replicas, writer[w].membership) ->
          /* After a rollback, records with a new name may differ from the lost ones. */
          stored_index = (has_lost_suffix && writer[w].membership == FINAL &&
                          RECORD_INDEX >= first_renamed_index -> first_renamed_index - 1
                                                               : RECORD_INDEX);
          record_commit(writer[w].log, stored_index);
#if MERGE
          RAISE(listed_length, (writer[w].membership == FINAL -> 0 : LISTED_INDEX));
          ASSERT_LISTED_NAMES;
#endif
          writer[w].commit_count = offset;
          discard_votes(w);
          writer[w].membership = INITIAL
       :: else
       fi
     }
  od
}

#ifdef WITHOUT_EPOCH_ORDER
#define VOTER_TAIL(r) writer[w].voter_length[r]
#else
#define VOTER_TAIL(r) TAIL(writer[w].voter_log[r], writer[w].voter_length[r])
#endif

proctype Recovery(byte w) {
end:
  do
  :: d_step {
       !writer[w].is_holder && IS_QUORUM(writer[w].voters, writer[w].membership) ->
       assert(!(held_epochs & BIT(writer[w].epoch)));
       held_epochs = held_epochs | BIT(writer[w].epoch);
       best_voter = 0;
       for (i : 1 .. REPLICAS - 1) {
         best_voter = (VOTER_TAIL(i) > VOTER_TAIL(best_voter) -> i : best_voter)
       }
       writer[w].is_holder = true;
       writer[w].log = writer[w].voter_log[best_voter];
       writer[w].adopted_length = writer[w].voter_length[best_voter];
#ifdef WITHOUT_EPOCH_START
       record_commit(writer[w].log, writer[w].adopted_length);
#endif
       for (i : 0 .. RECORDS - 1) {
         writer[w].log = writer[w].log | (writer[w].epoch << (3 * (writer[w].adopted_length + i)))
       }
       discard_votes(w);
       writer[w].membership = INITIAL
     }
  od
}

#ifdef WITHOUT_RECENT_SOURCE
#define CAN_COPY (replica[peer].length > replica[r].length)
#else
#define CAN_COPY (REPLICA_TAIL(peer) > REPLICA_TAIL(r))
#endif

#ifdef WITHOUT_NAMED_PROCESS
#define CAN_JOIN(r) HAS_TWO(replica[r].reconciled_peers)
#else
#define CAN_JOIN(r) (is_named_process && HAS_TWO(replica[r].reconciled_peers))
#endif

#if defined(WITHOUT_RECONCILIATION)
#define HAS_RECONCILED(r) true
#elif defined(WITHOUT_SECOND_PEER)
#define HAS_RECONCILED(r) (replica[r].reconciled_peers != 0)
#else
#define HAS_RECONCILED(r) \
  (IS_JOINING(r) -> CAN_JOIN(r) : replica[r].reconciled_peers == RECONCILIATION_PEERS(r))
#endif

/* A merge relies on a replica having its peers' promises before it copies their records. */
#if !MERGE
#define MAY_COPY true
#elif defined(WITHOUT_PROMISE_BEFORE_COPY)
#define MAY_COPY IS_PEER_A_MEMBER
#else
#define MAY_COPY (IS_PEER_A_MEMBER && (replica[r].is_active || HAS_RECONCILED(r)))
#endif
#define IS_PEER_A_MEMBER \
  (replica[peer].membership == replica[r].membership && (MEMBERS(replica[r].membership) & BIT(peer)))

/* A new member counts only the answers of active replicas. */
#ifdef WITHOUT_ACTIVE_SOURCES
#define CAN_ANSWER true
#else
#define CAN_ANSWER (replica[peer].is_active || !IS_JOINING(r))
#endif

/* What replica r asks of `peer`. */
proctype PeerRequests(byte r; byte peer) {
end:
  do
  :: d_step { /* Copies one record after the longest common prefix. */
       (MEMBERS(replica[r].membership) & BIT(r)) && MAY_COPY && CAN_COPY ->
       stored_index = 1;
       do
       :: EPOCH_AT(replica[r].log, stored_index) == EPOCH_AT(replica[peer].log, stored_index) ->
          stored_index++
       :: else -> break
       od;
       copied_epoch = EPOCH_AT(replica[peer].log, stored_index);
       store_record(r, stored_index, copied_epoch);
       RAISE(replica[r].promised_epoch, copied_epoch)
     }
  :: d_step {
       !replica[r].is_active &&
       (RECONCILIATION_PEERS(r) & ~replica[r].reconciled_peers & BIT(peer)) &&
       replica[peer].membership == replica[r].membership && CAN_ANSWER ->
#ifndef WITHOUT_RECONCILIATION_INCARNATION_CHECK
       if
       :: replica[r].incarnation[r] > replica[peer].incarnation[r] ->
          replica[peer].restarted_peers =
            replica[peer].restarted_peers | (replica[peer].reconciled_peers & BIT(r))
       :: else
       fi
       replica[r].reconciled_peers = replica[r].reconciled_peers & ~replica[r].restarted_peers;
       replica[r].restarted_peers = 0;
#endif
       replica[peer].incarnation[r] = replica[r].incarnation[r];
       for (i : 0 .. REPLICAS - 1) {
         if
         :: replica[peer].incarnation[i] > replica[r].incarnation[i] ->
#ifndef WITHOUT_RECONCILIATION_INCARNATION_CHECK
            replica[r].reconciled_peers = replica[r].reconciled_peers & ~BIT(i);
#endif
            replica[r].incarnation[i] = replica[peer].incarnation[i]
         :: else
         fi
       }
#ifndef WITHOUT_RECONCILED_PROMISE
       RAISE(replica[r].promised_epoch, replica[peer].promised_epoch);
#endif
#ifndef WITHOUT_RECONCILED_TAIL
       RAISE(replica[r].required_tail, REPLICA_TAIL(peer));
#endif
       replica[r].reconciled_peers = replica[r].reconciled_peers | BIT(peer)
     }
  od
}

#ifdef WITHOUT_SINGLE_LOSS
#define CAN_LOSE_DATA true
#else
#define CAN_LOSE_DATA ((damaged_replicas & ~BIT(r)) == 0)
#endif

#define CAN_RESTART (restart_count < RESTARTS && (RESTARTING_SET & BIT(r)))

/* A restart without a proof. With one, the replica continues as if it had been paused. */
inline restart_replica() {
  restart_count++;
  is_named_process = is_named_process && r != 3;
  replica[r].is_active = false;
  replica[r].incarnation[r] = restart_count; /* It retries until no peer knows a higher one. */
  outranked_replicas = outranked_replicas & ~BIT(r);
  restart_reconciliation(r)
}

/* The evidence describes the state before the rollback, since each step syncs before its reply. */
#ifdef WITHOUT_EVIDENCE_OF_RECORDS
#define HAS_SAME_RECORDS(length_on_disk) true
#else
#define HAS_SAME_RECORDS(length_on_disk) ((length_on_disk) == replica[r].length)
#endif
#ifdef WITHOUT_EVIDENCE_OF_PROMISE
#define HAS_SAME_PROMISE true
#else
#define HAS_SAME_PROMISE (replica[r].promised_epoch == EPOCH_AT(replica[r].log, replica[r].length))
#endif

inline roll_back_disk(remaining_length, keeps_evidence) {
  is_proven = keeps_evidence && HAS_SAME_RECORDS(remaining_length) && HAS_SAME_PROMISE &&
              replica[r].membership == INITIAL;
  damaged_replicas = damaged_replicas | BIT(r);
  has_lost_seal = has_lost_seal || (MERGE && r < 2 && replica[r].membership != INITIAL &&
                                    replica[1 - r].membership == INITIAL);
  replica[r].length = remaining_length;
  replica[r].log = PREFIX(replica[r].log, replica[r].length);
  replica[r].promised_epoch = EPOCH_AT(replica[r].log, replica[r].length);
  replica[r].membership = INITIAL;
  for (i : 0 .. REPLICAS - 1) {
    is_proven = is_proven && replica[r].incarnation[i] == 0;
    replica[r].incarnation[i] = 0
  }
  if
  :: is_proven && replica[r].is_active -> restart_count++
  :: else -> restart_replica()
  fi
}

inline copy_replica(target, source) {
  target.log = source.log;
  target.length = source.length;
  target.promised_epoch = source.promised_epoch;
  target.membership = source.membership;
  for (i : 0 .. REPLICAS - 1) { target.incarnation[i] = source.incarnation[i] }
  skip
}

#ifdef WITHOUT_MERGED_TAIL
#define HAS_MERGED_TAIL true
#else
#define HAS_MERGED_TAIL (replica[r].membership != FINAL || REPLICA_TAIL(r) >= merged_tail)
#endif

proctype Lifecycle(byte r) {
end:
  do
  :: d_step { CAN_RESTART -> restart_replica() }
  :: d_step { CAN_RESTART && CAN_LOSE_DATA -> roll_back_disk(0, false) }
  :: d_step {
       CAN_RESTART && CAN_LOSE_DATA && replica[r].length > 1 ->
       roll_back_disk(replica[r].length - 1, false)
     }
  :: d_step { CAN_RESTART && CAN_LOSE_DATA && KEEPS_EVIDENCE -> roll_back_disk(0, true) }
#ifdef WITHOUT_LINEAGE
  /* The evidence of a process that never reconciled would pass for a proof. */
  :: d_step { CAN_RESTART && !replica[r].is_active -> restart_count++; replica[r].is_active = true }
#endif
#if STALE_EVIDENCE
  :: d_step { /* The node moves to another host, with a copy of its disk. */
       CAN_RESTART && replica[r].is_active && earlier_replica_set == 0 ->
       earlier_replica_set = BIT(r);
       copy_replica(earlier_replica, replica[r]);
       restart_replica()
     }
  :: d_step {
       earlier_replica_set == BIT(r) && CAN_LOSE_DATA ->
       earlier_replica_set = OLD_SET;
       damaged_replicas = damaged_replicas | BIT(r);
       outranked_replicas = BIT(r);
       copy_replica(replica[r], earlier_replica);
       restart_reconciliation(r);
       replica[r].is_active = true
     }
#endif
  :: d_step {
       !replica[r].is_active && (MEMBERS(replica[r].membership) & BIT(r)) && HAS_RECONCILED(r) &&
       REPLICA_TAIL(r) >= replica[r].required_tail && HAS_MERGED_TAIL ->
       replica[r].is_active = true;
       was_new_member_active = was_new_member_active || r == 3;
       damaged_replicas = damaged_replicas & ~BIT(r);
       restart_reconciliation(r)
     }
  :: d_step {
       replica[r].membership < controller_membership ->
       replica[r].membership++;
#if MERGE
       replica[r].is_active = replica[r].is_active && (MEMBERS(replica[r].membership) & BIT(r)) &&
                              replica[r].membership == SEALED;
       RAISE(replica[r].promised_epoch, (replica[r].membership == FINAL -> MERGE_EPOCH : 0));
#endif
       restart_reconciliation(r)
     }
  od
}

#ifdef WITHOUT_NEW_MEMBER_REPORT
#define CAN_LEAVE_JOINT_PHASE true
#else
#define CAN_LEAVE_JOINT_PHASE was_new_member_active
#endif

#if REPLACEMENT
proctype Controller() {
  d_step { controller_membership = JOINT; is_named_process = true }
end:
  if
  :: d_step { CAN_LEAVE_JOINT_PHASE -> final_set = NEW_SET; controller_membership = FINAL }
  :: d_step { CAN_ABORT -> final_set = OLD_SET; controller_membership = FINAL }
  fi
}
#endif

#if MERGE
#define REPORTED_EPOCH(r) (reported_tail[r] / 16)
#define LOWER_REPORT (reported_tail[0] < reported_tail[1] -> reported_tail[0] : reported_tail[1])
#ifdef WITHOUT_SAME_PROMISE
#define HAS_ACCEPTED(r) true
#else
#define HAS_ACCEPTED(r) (reported_promise[r] == REPORTED_EPOCH(r))
#endif

inline read_report(r) {
  reported_tail[r] = REPLICA_TAIL(r);
  reported_promise[r] = replica[r].promised_epoch;
  for (i : 2 .. replica[r].length) {
    RAISE(reported_commit_index,
          (EPOCH_AT(replica[r].log, i) == EPOCH_AT(replica[r].log, i - 1) -> i - 1 : 0))
  }
  has_lost_suffix = has_lost_suffix || (damaged_replicas & BIT(r))
}

/* Replicas 0 and 1 are symmetric, so one order of the reports suffices. */
proctype Controller() {
  controller_membership = SEALED;
end_first:
  d_step { replica[0].membership == SEALED -> read_report(0) }
end_second:
  d_step {
    replica[1].membership == SEALED ->
    read_report(1);
    merged_tail = reported_tail[0] + reported_tail[1] - LOWER_REPORT;
#ifdef WITHOUT_NEW_NAME
    first_renamed_index = merged_tail % 16 + 1;
#else
    first_renamed_index = (REPORTED_EPOCH(0) == REPORTED_EPOCH(1) && HAS_ACCEPTED(0) &&
                           HAS_ACCEPTED(1) -> LOWER_REPORT % 16 + 1 : 1);
#endif
    RAISE(first_renamed_index, reported_commit_index + 1);
    controller_membership = FINAL;
    ASSERT_LISTED_NAMES
  }
}
#endif

/* No quorum may lack a committed record. This needs no second writer to expose a loss. */
#define LACKS_COMMIT(r, number) \
  (replica[r].is_active && !(outranked_replicas & BIT(r)) && replica[r].membership == (number) && \
   PREFIX(replica[r].log, committed_length) != committed_log)
#define LACKING_SET(number) \
  (LACKS_COMMIT(0, number) | (LACKS_COMMIT(1, number) << 1) | (LACKS_COMMIT(2, number) << 2) | \
   ((REPLACEMENT && LACKS_COMMIT(REPLICAS - 1, number)) << 3))

proctype DurabilityMonitor(byte number) {
end:
  d_step { IS_QUORUM(LACKING_SET(number), number) -> assert(false) }
}

init {
  byte w, r, other;
  atomic {
    for (r : 0 .. REPLICAS - 1) {
      replica[r].membership = INITIAL;
      replica[r].is_active = (r < 3);
      run Lifecycle(r);
      for (other : 0 .. REPLICAS - 1) {
        if
        :: other != r -> run PeerRequests(r, other)
        :: else
        fi
      }
    }
    for (w : 0 .. WRITERS - 1) {
      if /* Two writers may ask for the same epoch. */
      :: writer[w].epoch = (w == 0 -> 1 : writer[w - 1].epoch + 1)
      :: w > INITIAL_HOLDER -> writer[w].epoch = writer[w - 1].epoch
      fi;
      RAISE(writer[w].epoch, (MERGE && w == WRITERS - 1 -> MERGE_EPOCH + 1 : 0));
      writer[w].membership = INITIAL;
      run Recovery(w);
      for (r : 0 .. REPLICAS - 1) {
        for (other : 1 .. RECORDS) { run Requests(w, r, other) }
      }
    }
#if INITIAL_HOLDER
    writer[0].is_holder = true;
    for (r : 0 .. 2) { replica[r].promised_epoch = 1 }
    for (other : 0 .. RECORDS - 1) { writer[0].log = writer[0].log | (1 << (3 * other)) }
#endif
    run DurabilityMonitor(INITIAL);
#if REPLACEMENT
    run DurabilityMonitor(JOINT);
    run DurabilityMonitor(FINAL);
#endif
#if REPLACEMENT || MERGE
    run Controller()
#endif
  }
}
