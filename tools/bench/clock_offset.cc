// An LD_PRELOAD library that steps the wall clock of one process, and no other clock. The file
// named by VMESH_CLOCK_OFFSET_FILE holds the offset in nanoseconds, as one native 64-bit integer.
// It is mapped, so a change applies at once, and reading a clock takes no lock and no I/O.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;

const std::atomic<std::int64_t>& map_offset() {
  const char* path = std::getenv("VMESH_CLOCK_OFFSET_FILE");
  const int descriptor = path != nullptr ? open(path, O_RDONLY | O_CLOEXEC) : -1;
  const void* address = mmap(nullptr, sizeof(std::int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) std::abort();
  close(descriptor);
  return *static_cast<const std::atomic<std::int64_t>*>(address);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc uses reserved names.
extern "C" int clock_gettime(clockid_t clock, timespec* result) noexcept {
  static const auto read_clock =
      reinterpret_cast<int (*)(clockid_t, timespec*)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int status = read_clock(clock, result);
  if (status != 0 || (clock != CLOCK_REALTIME && clock != CLOCK_REALTIME_COARSE)) return status;
  static const std::atomic<std::int64_t>& offset = map_offset();
  const std::int64_t time_ns = result->tv_sec * kNanosecondsPerSecond + result->tv_nsec + offset;
  *result = {time_ns / kNanosecondsPerSecond, time_ns % kNanosecondsPerSecond};
  return 0;
}

extern "C" int gettimeofday(timeval* result, void* /*time_zone*/) noexcept {
  timespec now{};
  const int status = clock_gettime(CLOCK_REALTIME, &now);
  *result = {now.tv_sec, now.tv_nsec / 1000};
  return status;
}

extern "C" time_t time(time_t* result) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (result != nullptr) *result = now.tv_sec;
  return now.tv_sec;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
