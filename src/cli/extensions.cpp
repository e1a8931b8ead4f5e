#include "cli/extensions.h"

#include "base/json.h"
#include "cli/backup_link.h"
#include "cli/recovery.h"
#include "cli/terminal.h"

namespace ccr::cli {
namespace {

constexpr Duration kExtensionLimit = 1h;  // the host gives up by itself once a link or its disk stalls

Result<protocol::Mark> extend(const Cluster& cluster, const control::Extension& request) {
  protocol::Mark last;
  const auto talk = [&](net::BlockingLink& link) -> Result<> {
    link.set_timeout(kExtensionLimit);
    CCR_TRY(link.send_json(request));
    const Json answer = CCR_TRY(link.receive_json());
    return reading_json("its answer", [&]() -> Result<> {
      if (answer.contains("error")) return fail("{}", answer.at("error").get<std::string>());
      answer.at("last").get_to(last);
      return {};
    });
  };
  CCR_TRY(with_backup_link(cluster, request.witness.address, control::kExtendPurpose, talk));
  return last;
}

}  // namespace

std::string extend_witnesses(const Cluster& cluster, Evidence& evidence, bool force, bool dry_run) {
  std::string faults;
  for (control::Extension& request : plan_extensions(evidence, force)) {
    const Ticker ticker(fmt::format("bringing the witness on {} up to date", request.witness.host));
    request.dry_run = dry_run;
    if (const Result<protocol::Mark> last = extend(cluster, request)) {
      evidence.on_extended(request.witness, *last);
    } else {
      faults += fmt::format("; the witness on {} could not take the stopgap logs ({})", request.witness.host,
                            last.error().message);
    }
  }
  return faults;
}

}  // namespace ccr::cli
