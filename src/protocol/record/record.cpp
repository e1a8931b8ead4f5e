#include "protocol/record/record.h"

#include <algorithm>

#include "base/json.h"
#include "protocol/record/legacy.h"

namespace ccr {
CCR_JSON_FIELDS(PortMapping, port, inner)
}

namespace ccr::protocol {

std::vector<uint16_t> Spec::ports() const {
  std::vector<uint16_t> all{port};
  for (const PortMapping& mapping : port_map) {
    if (mapping.port != port) all.push_back(mapping.port);
  }
  return all;
}

std::vector<PortMapping> Spec::mappings() const {
  return port_map.empty() ? std::vector<PortMapping>{{port, port}} : port_map;
}

PortMapping Spec::mapping_of(uint16_t own_port) const {
  if (port_map.empty() && own_port == port) return {port, 0};
  const auto found = std::ranges::find(port_map, own_port, &PortMapping::port);
  return found != port_map.end() ? *found : PortMapping();
}

std::vector<std::string> Spec::claims() const {
  if (has_address()) return {"address " + ip()};
  std::vector<std::string> all;
  for (const uint16_t number : ports()) all.push_back(fmt::format("port {}", number));
  return all;
}

std::optional<std::string> Spec::claim_shared_with(const Spec& other) const {
  const std::vector<std::string> own = claims();
  const auto shared = std::ranges::find_first_of(own, other.claims());
  return shared != own.end() && port != 0 ? std::optional(*shared) : std::nullopt;
}

std::string_view name_of(Role role) {
  return role == Role::kPrimary ? "primary" : role == Role::kStandby ? "standby" : "witness";
}

const Member* Record::replica(Role role) const {
  const auto crowding = [&](const Member& one) {
    return std::tuple(one.role != role, one.host == primary.host,
                      std::ranges::count(replicas, one.host, &Member::host));
  };
  const auto found = std::ranges::min_element(replicas, {}, crowding);
  return found == replicas.end() || found->role != role ? nullptr : &*found;
}

const Member* Record::any_standby() const {
  const auto found = std::ranges::find(lagging, Role::kStandby, &Member::role);
  return found == lagging.end() ? replica(Role::kStandby) : &*found;
}

std::vector<Member> Record::witnesses() const {
  std::vector<Member> all = replicas;
  std::erase_if(all, [](const Member& one) { return one.role != Role::kWitness; });
  return all;
}

bool Record::is_far_witness(CopyId id) const {
  const Member* witness = replica(Role::kWitness);
  return witness != nullptr && witness->id == id;
}

bool Record::has_laggard(CopyId id) const { return std::ranges::count(lagging, id, &Member::id) > 0; }

CopyId Record::last_witness() const {
  if (const Member* witness = replica(Role::kWitness)) return witness->id;
  return bridge ? bridge->witness.id : 0;
}

bool Record::has_replica(CopyId id) const {
  return std::ranges::find(replicas, id, &Member::id) != replicas.end();
}

bool Record::names(CopyId id) const {
  return primary.id == id || has_replica(id) || has_laggard(id) ||
         (bridge && (bridge->log.id == id || bridge->witness.id == id));
}

std::vector<Member> Record::members() const {
  std::vector<Member> all = replicas;
  all.insert(all.end(), lagging.begin(), lagging.end());
  if (primary.id != 0) all.push_back(primary);
  if (bridge) all.push_back(bridge->witness);
  return all;
}

bool Record::is_full() const {
  const Member* standby = replica(Role::kStandby);
  const Member* witness = replica(Role::kWitness);
  return settled && standby != nullptr && witnesses().size() == 2 && standby->host != primary.host &&
         witness->host != primary.host && witness->host != standby->host;
}

bool Record::is_halted_by_guest() const {
  return is_halted_by_timer() || halted == describe_halt(crash, spec);
}

std::string Record::why_suspended() const {
  if (is_being_deleted())
    return "`ccr delete` has halted it; if that has ended, run it again, or undo it with `ccr archive "
           "--take-back`";
  return handed_over.empty() ? describe_halt(crash, spec)
                             : "it was handed over to another site, through " + handed_over;
}

std::string describe_restart(const Spec& spec) {
  return fmt::format("`ccr upgrade {} --restart -- PROGRAM` starts it anew on its files", spec.name);
}

std::string describe_halt(const CrashNote& crash, const Spec& spec) {
  const std::string& workload = spec.name;
  const std::string way_on = spec.streams == StreamKind::kPaced ? "; " + describe_restart(spec) : "";
  if (crash.reason.ends_with(kInOnRestore))
    return fmt::format("{}; it needs `ccr upgrade {}`, or `ccr resize` if the heap is full", crash.reason,
                       workload);
  const std::string resize = fmt::format("; `ccr resize {} --memory SIZE` lets it go on", workload);
  const bool is_full = crash.reason.find(" on a full heap: ") != std::string::npos;
  if (crash.in_timer) return std::string(kTimerHalt) + crash.reason + (is_full ? resize : way_on);
  if (crash.reason.ends_with(kOutsideCallbacks))
    return crash.reason + ", so one may have overwritten the runtime's memory" + way_on;
  return crash.reason + (is_full || way_on.empty() ? resize : way_on);
}

Record descended_from(const Record& last, Record next) {
  next.version = last.version + 1;
  next.sealers = last.has_notaries() ? last.notaries : next.notaries;
  if (!last.has_notaries()) add_ancestor(last, next);
  return next;
}

void to_json(nlohmann::json& json, Role role) { json = name_of(role); }

void from_json(const nlohmann::json& json, Role& role) {
  for (const Role known : {Role::kPrimary, Role::kStandby, Role::kWitness}) {
    role = known;
    if (json == name_of(known)) return;
  }
  throw nlohmann::json::other_error::create(501, "unknown role " + json.dump(), &json);
}

// The library's own would cast a fraction.
static void from_json(const nlohmann::json& json, StreamKind& kind) {
  kind = StreamKind{json.get<uint8_t>()};
}

CCR_JSON_FIELDS(Member, id, role, host, address, boot)
CCR_JSON_FIELDS(Notary, host, address, disk, boot)
CCR_JSON_FIELDS(Mark, term, index)

namespace {
namespace fields {

CCR_JSON_FIELDS(Spec, id, name, heap_bytes, image_bytes, port, program_hash, argv, cpu_features,
                fixed_epoch_ns, hang_limit_ns, client_buffer_bytes, rack, preferred_primary,
                preferred_standby, preferred_witness, conversion, streams, port_map, destinations)

}  // namespace fields
}  // namespace

// 0.5.0 would drop a field that it does not know, and so serve the workload through gateways, or within one
// rack. So an address is written in the place of the port's number, and `survives_rack` in that of the rack's
// name, and `publications` beside the destinations. 0.5.0 cannot read such a spec, wherever it meets one.
void to_json(Json& json, const Spec& spec) {
  fields::to_json(json, spec);
  if (!spec.publications.empty())
    json["destinations"] = Json::object({{"connect", spec.destinations}, {"publish", spec.publications}});
  if (spec.has_address())
    json["port"] = Json::object({{"address", spec.address}, {"number", spec.port}, {"id", spec.address_id}});
  if (spec.survives_rack) json["rack"] = Json::object({{"survives", spec.rack}});
}

void from_json(const Json& json, Spec& spec) {
  const auto is_object = [&](const char* field) {
    return json.contains(field) && json.at(field).is_object();
  };
  spec.publications.clear();
  if (is_object("destinations")) json.at("destinations").at("publish").get_to(spec.publications);
  spec.address.clear();
  spec.address_id = 0;
  spec.survives_rack = is_object("rack");
  if (!is_object("port") && !is_object("destinations") && !spec.survives_rack)
    return fields::from_json(json, spec);
  Json plain = json;
  if (is_object("destinations")) plain["destinations"] = json.at("destinations").at("connect");
  if (is_object("port")) plain["port"] = json.at("port").at("number");
  if (spec.survives_rack) plain["rack"] = json.at("rack").at("survives");
  fields::from_json(plain, spec);
  if (!is_object("port")) return;
  json.at("port").at("address").get_to(spec.address);
  spec.address_id = json.at("port").value("id", uint64_t{0});
}

CCR_JSON_FIELDS(Poison, gateway, connection, skip_on_close)
CCR_JSON_FIELDS(CrashNote, count, term, reason, in_timer, poisoned, suspended, timer_cancelled_in, in_close,
                doubts)
CCR_JSON_FIELDS(DisputeNote, open, agreeing)
CCR_JSON_FIELDS(Bridge, log, witness)
CCR_JSON_FIELDS(RecoveryNote, after, witness)
CCR_JSON_FIELDS(ArchiveNote, url, max_lag_us, has_begun)

namespace {

struct RecordFields : Record {};
CCR_JSON_FIELDS(RecordFields, spec, version, term, primary, replicas, settled, generation, crash, halted,
                distrusted, replies_lost, bridge, dispute, outdone, successions, successions_barred,
                recoveries, lagging, notaries, sealers, floor, generation_id, notarised_at, former_notaries,
                archives, handed_over)

}  // namespace

// 0.4.0 would drop the fields that it does not know, wherever it met a record with notaries: in a folder, a
// report or a message. So such a record has no list under "ancestors", and 0.4.0 cannot read it.
void to_json(nlohmann::json& json, const Record& record) {
  to_json(json, RecordFields{record});
  json["ancestors"] =
      record.has_notaries() ? Json::object({{"legacy", record.ancestors}}) : Json(record.ancestors);
}

void from_json(const nlohmann::json& json, Record& record) {
  record = json.get<RecordFields>();
  if (const auto found = json.find("ancestors"); found != json.end())
    (found->is_object() ? found->at("legacy") : *found).get_to(record.ancestors);
}

}  // namespace ccr::protocol
