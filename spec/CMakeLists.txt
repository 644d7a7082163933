# Model checking does not depend on the C++ build, so sanitizer builds leave it out.
if(VMESH_SANITIZE)
  return()
endif()

# `result` is safe or unsafe. The other arguments are macros of the current `model`.
function(add_model_test name result)
  list(TRANSFORM ARGN PREPEND -D)
  add_test(NAME model.${model}.${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh ${model} ${result} ${ARGN})
endfunction()

# Removing a safeguard must produce a counterexample.
function(add_safeguard_tests bounds)
  foreach(safeguard ${ARGN})
    string(TOLOWER ${safeguard} name)
    add_model_test(fails_without_${name} unsafe ${bounds} WITHOUT_${safeguard})
  endforeach()
endfunction()

set(model readmission)
add_model_test(three_restarts safe RESTARTS=3)
add_safeguard_tests(RESTARTS=3 NAMED_PROCESS SYNCED_REPORT INTACT_REPORT)

set(model fenced_log)
set(replacement REPLACEMENT=1 INITIAL_HOLDER=1)
set(replacement_with_restart ${replacement} WRITERS=1 RESTARTS=1)
set(merge MERGE=1 INITIAL_HOLDER=1 RESTARTS=1)
set(merge_with_takeover ${merge} WRITERS=3 RESTARTING_SET=1)

add_model_test(three_writers safe WRITERS=3)
add_model_test(two_records safe RECORDS=2)
add_model_test(one_restart safe RESTARTS=1)
add_model_test(two_restarts safe RESTARTS=2 INITIAL_HOLDER=1 RESTARTING_SET=3)
add_model_test(replacement_with_takeover safe ${replacement})
add_model_test(replacement_with_restart safe ${replacement_with_restart})
add_model_test(replacement_with_two_restarts safe
  ${replacement} WRITERS=1 RESTARTS=2 RESTARTING_SET=1 CAN_ABORT=0)
add_model_test(rollback_under_evidence safe RESTARTS=1 KEEPS_EVIDENCE=1)
add_model_test(stale_evidence safe RESTARTS=1 STALE_EVIDENCE=1)
add_model_test(merge safe ${merge})
add_model_test(merge_with_takeover safe ${merge_with_takeover})
add_model_test(merge_with_commit_records safe ${merge} RECORDS=2)

add_safeguard_tests(WRITERS=3 STRICT_GRANT FENCING PREDECESSOR_CHECK EPOCH_START)
add_safeguard_tests("WRITERS=3;RECORDS=2;INITIAL_HOLDER=1" EPOCH_ORDER RECENT_SOURCE)
add_safeguard_tests(RESTARTS=1
  RECONCILIATION SECOND_PEER RECONCILED_PROMISE RECONCILED_TAIL INCARNATION_CHECK)
add_safeguard_tests(RESTARTS=2 SINGLE_LOSS LINEAGE)
add_safeguard_tests("RESTARTS=1;KEEPS_EVIDENCE=1" EVIDENCE_OF_RECORDS EVIDENCE_OF_PROMISE)
add_safeguard_tests("${merge}" SEAL MERGED_TAIL COMMIT_RECORD)
add_safeguard_tests("MERGE=1;RESTARTS=1;RESTARTING_SET=1" EPOCH_GAP)
add_safeguard_tests("${merge_with_takeover}" NEW_NAME SAME_PROMISE PROMISE_BEFORE_COPY)
add_safeguard_tests("${replacement};WRITERS=1;CAN_ABORT=0" JOINT_QUORUM MEMBERSHIP_CHECK)
add_safeguard_tests("${replacement_with_restart};CAN_ABORT=0;RESTARTING_SET=1"
  NEW_MEMBER_REPORT ACTIVE_SOURCES RECONCILIATION_INCARNATION_CHECK)
add_safeguard_tests("${replacement_with_restart};CAN_ABORT=0;RESTARTING_SET=8" NAMED_PROCESS)
