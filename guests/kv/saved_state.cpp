#include "guests/kv/saved_state.h"

#include "guests/saved/stream.h"

namespace ccr::kv {
namespace {

using saved::Reader;
using saved::Writer;

constexpr std::string_view kProgram = "ccr-kv";
constexpr uint32_t kVersion = 1;

void save(Writer& out, const std::string& text) { out(text); }
void save(Writer& out, const ClientText& text) { out(text); }
void save(Writer& out, const Set::value_type& member) { out(member.second); }

template <typename Second>
void save(Writer& out, const std::pair<const std::string, Second>& pair) {
  out(pair.first, pair.second);
}

template <typename Collection>
  requires requires(Collection collection) { collection.begin(); }
void save(Writer& out, const Collection& collection) {
  out(uint64_t{collection.size()});
  for (const auto& item : collection) save(out, item);
}

void save(Writer& out, const SortedSet& set) { save(out, set.scores); }

template <typename Load>
void for_each_saved(Reader& in, Load load) {
  for (auto left = in.take<uint64_t>(); left > 0; --left) load(in.take<std::string>());
}

// The cases are the variant's indexes.
void load(Reader& in, Value& value) {
  switch (in.take<uint8_t>()) {
    case 0:
      return in(value.emplace<std::string>());
    case 1:
      return for_each_saved(in,
                            [&list = value.emplace<List>()](auto item) { list.push_back(std::move(item)); });
    case 2:
      return for_each_saved(
          in, [&set = value.emplace<Set>()](const auto& item) { set.emplace(as_member(item)); });
    case 3:
      return for_each_saved(in,
                            [&in, &hash = value.emplace<Hash>()](auto field) { in(hash[std::move(field)]); });
    case 4:
      return for_each_saved(in, [&in, &set = value.emplace<SortedSet>()](auto member) {
        const double score = set.scores[member] = in.take<double>();
        set.by_score.emplace(score, std::move(member));
      });
    default:
      throw std::runtime_error("the saved state has a value of an unknown type");
  }
}

}  // namespace

struct SavedReader {
  static void numbers(auto& stream, auto& reader) {
    stream(reader.arguments_left_, reader.bulk_bytes_left_, reader.command_bytes_);
  }
  static auto& line(auto& reader) { return reader.line_; }
  static auto& command(auto& reader) { return reader.command_; }
};

void save_state(const Database& database, const Readers& readers) {
  Writer out(kProgram, kVersion);
  out(uint64_t{database.values.size()});
  for (const auto& [key, value] : database.values) {
    out(key, static_cast<uint8_t>(value.index()));
    std::visit([&](const auto& held) { save(out, held); }, value);
  }
  out(uint64_t{readers.size()});
  for (const auto& [conn, reader] : readers) {
    out(conn, SavedReader::line(reader));
    SavedReader::numbers(out, reader);
    save(out, SavedReader::command(reader));
  }
}

void load_state(Database& database, Readers& readers) {
  Reader in(kProgram, kVersion);
  const auto keys = in.take<uint64_t>();
  for (uint64_t key = 0; key < keys; ++key)
    load(in, database.values.try_emplace(database.values.end(), in.take<std::string>())->second);
  for (auto left = in.take<uint64_t>(); left > 0; --left) {
    CommandReader& reader = readers[in.take<ccr_conn>()];
    SavedReader::line(reader) = in.take<std::string>();
    SavedReader::numbers(in, reader);
    for_each_saved(in,
                   [&](std::string_view argument) { SavedReader::command(reader).emplace_back(argument); });
  }
}

}  // namespace ccr::kv
