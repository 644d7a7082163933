/*
 * The readmission of the replica that a merge excluded. The node has dropped its old logs, and
 * must come to count as an intact disk without ever hiding the loss of a vote.
 *
 * Any configuration that a controller has written may reach the node at any time, and a controller
 * may act on any report that the node has sent. Each WITHOUT_* macro removes one safeguard.
 */

#ifndef RESTARTS
#define RESTARTS 3 /* At most 6. */
#endif

#define BIT(token) (1 << (token))
#define UNKNOWN 0
#define EXCLUDED 1
#define READMITTED 2

typedef Header {
  byte membership;
  bool is_intact
}

Header memory;
Header disk;
byte process_token = 1;

byte controller_membership = EXCLUDED;
byte named_tokens;    /* Bit mask of the processes that an excluding membership has named. */
byte reported_tokens; /* Those that have reported their token. */
bool has_reported_intact;

/* History, which only the assertions read. */
bool has_voted;
bool has_lost_vote;
bool has_lost_disk;

#ifdef WITHOUT_NAMED_PROCESS
#define IS_NAMED true
#else
#define IS_NAMED (named_tokens & BIT(process_token))
#endif

#ifdef WITHOUT_SYNCED_REPORT
#define IS_SYNCED true
#else
#define IS_SYNCED (disk.membership == memory.membership && disk.is_intact == memory.is_intact)
#endif

#ifdef WITHOUT_INTACT_REPORT
#define CAN_READMIT (reported_tokens != 0)
#else
#define CAN_READMIT has_reported_intact
#endif

inline restart_node() {
  process_token++;
  memory.membership = disk.membership;
  memory.is_intact = disk.is_intact
}

active proctype Node() {
end:
  do
  :: d_step { memory.membership == UNKNOWN -> memory.membership = EXCLUDED }
  :: d_step {
       memory.membership <= EXCLUDED && IS_NAMED ->
       memory.membership = EXCLUDED;
       memory.is_intact = true;
       assert(!has_lost_vote)
     }
  :: d_step { controller_membership == READMITTED -> memory.membership = READMITTED }
  :: d_step { disk.membership = memory.membership; disk.is_intact = memory.is_intact }
  :: d_step {
       memory.membership == EXCLUDED && IS_SYNCED ->
       reported_tokens = reported_tokens | BIT(process_token);
       has_reported_intact = has_reported_intact || memory.is_intact
     }
  /* fenced_log.pml has the reconciliation that precedes a vote. */
  :: d_step { disk.membership == READMITTED -> has_voted = true }
  :: d_step { process_token <= RESTARTS -> restart_node() }
  :: d_step {
       process_token <= RESTARTS ->
       has_lost_disk = true;
       has_lost_vote = has_voted;
       disk.membership = UNKNOWN;
       disk.is_intact = false;
       restart_node()
     }
  od
}

active proctype Controller() {
end:
  do
  :: d_step { controller_membership == EXCLUDED -> named_tokens = reported_tokens }
  :: d_step {
       controller_membership == EXCLUDED && CAN_READMIT ->
       controller_membership = READMITTED;
       /* No later process is named, so a disk without the mark would count as lost. */
       assert(disk.is_intact || has_lost_disk)
     }
  od
}
