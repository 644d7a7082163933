#include "core/cause.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/erase.hpp>

namespace vmesh {

std::string get_cause_name(pb::Cause cause) {
  return boost::to_lower_copy(boost::erase_first_copy(pb::Cause_Name(cause), "CAUSE_"));
}

}  // namespace vmesh
