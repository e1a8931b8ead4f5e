#include "control/upgrade.h"

#include "base/json.h"

namespace ccr::control {

CCR_JSON_FIELDS(Upgrade, workload, program_hash, converts, argv, heap_bytes, files_hash, check,
                close_connections, keeps_primary, timeout_ns, successions_barred, restarts, destinations,
                before, conversion, is_forced, ending_signal, address)
CCR_JSON_FIELDS(UpgradeReport, pause_us, conversion_us, resident_bytes, kept_heap, why_copied, forced_past)

}  // namespace ccr::control
