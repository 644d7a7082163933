#include "codec/confinement.h"

#include <sched.h>
#include <seccomp.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <memory>
#include <system_error>

#include "core/error.h"

// Null unless a sanitizer's runtime is linked.
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" [[gnu::weak]] void __sanitizer_set_report_path(const char* path);

namespace vmesh::codec {
namespace {

constexpr rlim_t kMaxDataSize = rlim_t{4} << 30;

// clang-format off
constexpr std::array kAllowedCalls = {
    // Existing descriptors. UBSan tests addresses by writing from them to a pipe.
    SCMP_SYS(read), SCMP_SYS(write), SCMP_SYS(writev), SCMP_SYS(recvfrom), SCMP_SYS(sendto),
    SCMP_SYS(lseek), SCMP_SYS(close), SCMP_SYS(pipe2),
    // Memory.
    SCMP_SYS(brk), SCMP_SYS(mmap), SCMP_SYS(mremap), SCMP_SYS(munmap), SCMP_SYS(mprotect),
    SCMP_SYS(madvise),
    // Threads.
    SCMP_SYS(futex), SCMP_SYS(rseq), SCMP_SYS(set_robust_list), SCMP_SYS(sched_getaffinity),
    SCMP_SYS(sched_yield), SCMP_SYS(getpid), SCMP_SYS(gettid), SCMP_SYS(exit), SCMP_SYS(exit_group),
    // Signals and time.
    SCMP_SYS(rt_sigaction), SCMP_SYS(rt_sigprocmask), SCMP_SYS(rt_sigreturn), SCMP_SYS(sigaltstack),
    SCMP_SYS(restart_syscall), SCMP_SYS(setitimer), SCMP_SYS(clock_gettime), SCMP_SYS(gettimeofday),
    SCMP_SYS(clock_nanosleep), SCMP_SYS(nanosleep), SCMP_SYS(getrandom)};
// clang-format on

// `result` is 0 or a negative errno value.
void check_result(int result, std::string_view operation) {
  if (result == 0) return;
  throw Error("confinement_failed", "{} failed: {}", operation,
              std::generic_category().message(-result));
}

void lower_limit(int resource, rlim_t maximum) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  limit.rlim_cur = limit.rlim_max = std::min(limit.rlim_cur, maximum);
  check_result(::setrlimit(resource, &limit) == 0 ? 0 : -errno, "setrlimit");
}

// libseccomp also sets no_new_privs.
void load_filter() {
  const std::unique_ptr<void, decltype(&seccomp_release)> filter(
      seccomp_init(SCMP_ACT_ERRNO(EPERM)), seccomp_release);
  check_result(filter ? seccomp_attr_set(filter.get(), SCMP_FLTATR_CTL_TSYNC, 1) : -ENOMEM,
               "seccomp_init");
  const auto add_rule = [&](std::uint32_t action, int call, const scmp_arg_cmp* condition) {
    check_result(
        seccomp_rule_add_array(filter.get(), action, call, condition == nullptr ? 0 : 1, condition),
        "seccomp_rule_add");
  };
  for (const int call : kAllowedCalls) add_rule(SCMP_ACT_ALLOW, call, nullptr);
  const scmp_arg_cmp is_thread{0, SCMP_CMP_MASKED_EQ, CLONE_THREAD, CLONE_THREAD};
  add_rule(SCMP_ACT_ALLOW, SCMP_SYS(clone), &is_thread);
  // A filter cannot read the flags of clone3. After ENOSYS, glibc uses clone.
  add_rule(SCMP_ACT_ERRNO(ENOSYS), SCMP_SYS(clone3), nullptr);
  const scmp_arg_cmp is_self{0, SCMP_CMP_EQ, static_cast<scmp_datum_t>(::getpid()), 0};
  add_rule(SCMP_ACT_ALLOW, SCMP_SYS(tgkill), &is_self);
  check_result(seccomp_load(filter.get()), "seccomp_load");
}

}  // namespace

void confine_process() {
  lower_limit(RLIMIT_CORE, 0);
  if (__sanitizer_set_report_path != nullptr) {
    __sanitizer_set_report_path("stderr");  // A report file cannot be opened later.
  } else {
    lower_limit(RLIMIT_DATA, kMaxDataSize);  // It would count a sanitizer's shadow memory.
  }
  load_filter();
}

}  // namespace vmesh::codec
