#include "encoding/confinement.h"

#include <fcntl.h>
#include <link.h>
#include <linux/landlock.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>
#include <memory>
#include <set>
#include <span>
#include <system_error>

#include "core/error.h"
#include "system/file_descriptor.h"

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
    SCMP_SYS(lseek), SCMP_SYS(close), SCMP_SYS(pipe2), SCMP_SYS(poll), SCMP_SYS(ppoll),
    SCMP_SYS(recvmsg),
    // Memory.
    SCMP_SYS(brk), SCMP_SYS(mmap), SCMP_SYS(mremap), SCMP_SYS(munmap), SCMP_SYS(mprotect),
    SCMP_SYS(madvise),
    // Threads.
    SCMP_SYS(futex), SCMP_SYS(rseq), SCMP_SYS(set_robust_list), SCMP_SYS(sched_getaffinity),
    SCMP_SYS(sched_yield), SCMP_SYS(getpid), SCMP_SYS(gettid), SCMP_SYS(exit), SCMP_SYS(exit_group),
    // Signals and time.
    SCMP_SYS(rt_sigaction), SCMP_SYS(rt_sigprocmask), SCMP_SYS(rt_sigreturn), SCMP_SYS(sigaltstack),
    SCMP_SYS(restart_syscall), SCMP_SYS(clock_gettime), SCMP_SYS(gettimeofday),
    SCMP_SYS(timer_create), SCMP_SYS(timer_settime), SCMP_SYS(timer_delete),
    SCMP_SYS(clock_nanosleep), SCMP_SYS(nanosleep), SCMP_SYS(getrandom)};
constexpr std::array kNetworkCalls = {
    SCMP_SYS(socket), SCMP_SYS(socketpair), SCMP_SYS(bind), SCMP_SYS(connect), SCMP_SYS(shutdown),
    SCMP_SYS(sendmsg), SCMP_SYS(setsockopt), SCMP_SYS(getsockopt), SCMP_SYS(getsockname),
    SCMP_SYS(getpeername), SCMP_SYS(fcntl), SCMP_SYS(ioctl), SCMP_SYS(select), SCMP_SYS(pselect6),
    SCMP_SYS(epoll_create), SCMP_SYS(epoll_create1), SCMP_SYS(epoll_ctl), SCMP_SYS(epoll_wait),
    SCMP_SYS(epoll_pwait), SCMP_SYS(eventfd2), SCMP_SYS(timerfd_create), SCMP_SYS(timerfd_settime),
    SCMP_SYS(dup)};
// clang-format on

// The structures and constants of ABI versions above 2, which Debian 12's header lacks.
struct RulesetAttributes {
  std::uint64_t handled_file_access = 0;
  std::uint64_t handled_network_access = 0;
  std::uint64_t scopes = 0;
};
struct PortRule {
  std::uint64_t allowed_access = 0;
  std::uint64_t port = 0;
};
constexpr int kPortRuleType = 2;
constexpr std::uint64_t kTruncateAccess = 1U << 14U;
constexpr std::uint64_t kBindAccess = 1;
constexpr std::uint64_t kConnectAccess = 2;
constexpr std::uint64_t kAbstractSocketAndSignalScopes = 3;

constexpr std::uint64_t kVersion1FileAccess = (LANDLOCK_ACCESS_FS_MAKE_SYM << 1U) - 1;

// `result` is 0 or a negative errno value.
void check_result(int result, std::string_view operation) {
  if (result == 0) return;
  throw Error("confinement_failed", "{} failed: {}", operation,
              std::generic_category().message(-result));
}

// `result` is that of a system call that sets errno.
void check_call(long result, std::string_view operation) {
  check_result(result < 0 ? -errno : 0, operation);
}

void lower_limit(int resource, rlim_t maximum) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  limit.rlim_cur = limit.rlim_max = std::min(limit.rlim_cur, maximum);
  check_call(::setrlimit(resource, &limit), "setrlimit");
}

// libseccomp also sets no_new_privs.
void load_filter(std::span<const int> extra_calls = {}) {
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
  for (const int call : extra_calls) add_rule(SCMP_ACT_ALLOW, call, nullptr);
  const scmp_arg_cmp is_thread{0, SCMP_CMP_MASKED_EQ, CLONE_THREAD, CLONE_THREAD};
  add_rule(SCMP_ACT_ALLOW, SCMP_SYS(clone), &is_thread);
  // A filter cannot read the flags of clone3. After ENOSYS, glibc uses clone.
  add_rule(SCMP_ACT_ERRNO(ENOSYS), SCMP_SYS(clone3), nullptr);
  const scmp_arg_cmp is_self{0, SCMP_CMP_EQ, static_cast<scmp_datum_t>(::getpid()), 0};
  add_rule(SCMP_ACT_ALLOW, SCMP_SYS(tgkill), &is_self);
  check_result(seccomp_load(filter.get()), "seccomp_load");
}

// Returns the paths that another start of this program reads. The libraries' directories are
// listed, because an upgrade replaces their files.
std::set<std::filesystem::path> list_program_paths() {
  using Paths = std::set<std::filesystem::path>;
  Paths paths = {"/proc/self/exe", "/etc/ld.so.cache"};
  if (__sanitizer_set_report_path != nullptr) paths.insert("/proc");
  const auto add_library = [](dl_phdr_info* library, std::size_t /*size*/, void* output) {
    std::error_code error;  // The program and the vDSO have no path here.
    const auto path = std::filesystem::canonical(library->dlpi_name, error);
    if (!error) static_cast<Paths*>(output)->insert(path.parent_path());
    return 0;
  };
  ::dl_iterate_phdr(add_library, &paths);
  return paths;
}

// Ignores a missing path.
void allow_reading(int ruleset, const std::filesystem::path& path) {
  const http::FileDescriptor file(::open(path.c_str(), O_PATH | O_CLOEXEC));
  if (file.get_value() < 0) return;
  const landlock_path_beneath_attr rule{LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_EXECUTE,
                                        file.get_value()};
  check_call(::syscall(SYS_landlock_add_rule, ruleset, LANDLOCK_RULE_PATH_BENEATH, &rule, 0),
             "landlock_add_rule for " + path.string());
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

void confine_network_process() {
  if (__sanitizer_set_report_path != nullptr) __sanitizer_set_report_path("stderr");
  load_filter(kNetworkCalls);
}

int confine_gateway(std::uint16_t tcp_port) {
  const long version =
      ::syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION);
  if (version < 1) return 0;
  const RulesetAttributes attributes{kVersion1FileAccess | (version >= 3 ? kTruncateAccess : 0),
                                     version >= 4 ? kBindAccess | kConnectAccess : 0,
                                     version >= 6 ? kAbstractSocketAndSignalScopes : 0};
  const http::FileDescriptor owner(
      static_cast<int>(::syscall(SYS_landlock_create_ruleset, &attributes, sizeof(attributes), 0)));
  const int ruleset = owner.get_value();
  check_call(ruleset, "landlock_create_ruleset");
  for (const std::filesystem::path& path : list_program_paths()) allow_reading(ruleset, path);
  if (attributes.handled_network_access != 0) {
    const PortRule rule{kConnectAccess, tcp_port};
    check_call(::syscall(SYS_landlock_add_rule, ruleset, kPortRuleType, &rule, 0),
               "landlock_add_rule for the TCP port");
  }
  if (__sanitizer_set_report_path != nullptr) __sanitizer_set_report_path("stderr");
  check_call(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "prctl(PR_SET_NO_NEW_PRIVS)");
  check_call(::syscall(SYS_landlock_restrict_self, ruleset, 0), "landlock_restrict_self");
  return static_cast<int>(version);
}

}  // namespace vmesh::codec
