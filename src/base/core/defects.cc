#include "core/defects.h"

#ifdef VMESH_TEST_HOOKS

#include <cstdlib>
#include <string>

namespace vmesh {
namespace {

std::string& get_defect() {
  static std::string defect = [] {
    const char* name = std::getenv("VMESH_DEFECT");  // NOLINT(concurrency-mt-unsafe)
    return std::string(name == nullptr ? "" : name);
  }();
  return defect;
}

}  // namespace

bool has_defect(std::string_view name) { return get_defect() == name; }

void set_defect(std::string_view name) { get_defect() = name; }

}  // namespace vmesh

#endif
