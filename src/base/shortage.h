// What the system has refused this process, or is about to. Any thread may call.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/error.h"

namespace ccr {

// Memory includes memory maps, which the kernel refuses with the same error.
enum class Resource : uint8_t { kDescriptors, kThreads, kMemory, kWatches };
inline constexpr std::array kResources{Resource::kDescriptors, Resource::kThreads, Resource::kMemory,
                                       Resource::kWatches};
std::string_view name_of(Resource resource);
std::optional<Resource> resource_behind(int errno_value);
inline bool is_shortage(const Error& error) { return error.code == EAGAIN || resource_behind(error.code); }

// Counts it, and logs it unless that resource was logged in the last seconds.
void note_shortage(Resource resource, std::string_view refused);
tl::unexpected<Error> noted(tl::unexpected<Error> failure);  // the same, if its code stands for a shortage
uint64_t shortages_of(Resource resource);

// Fails, and notes that, unless enough is left for one more copy and for a failover of the others. Blocks.
Result<> check_spare_resources();

}  // namespace ccr
