// The workloads of ccr-writer.
#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "base/page.h"
#include "bench/writer/content.h"
#include "bench/writer/workload.h"

namespace ccr::writer {
namespace {

struct alignas(kPageSize) Page : std::array<uint8_t, kPageSize> {};

// Small updates to random accounts.
class Scatter : public Workload {
 public:
  Scatter(uint64_t resident_bytes, uint64_t seed)
      : random_(seed), accounts_(resident_bytes / sizeof(Account)) {
    for (Account& account : accounts_) {
      account = {++time_ns_, random_.next(), random_.below(100'000'000), time_ns_,
                 random_.skewed_below(5000)};
    }
  }

  double step() override {
    Account& account = accounts_[random_.below(accounts_.size())];
    account.balance += random_.skewed_below(100'000);
    account.updated_ns = time_ns_ += random_.below(20'000);
    ++account.updates;
    return 1;
  }

 private:
  struct alignas(kLineSize) Account {
    uint64_t opened_ns, owner, balance, updated_ns, updates;
  };

  Random random_;
  std::vector<Account> accounts_;
  uint64_t time_ns_ = 1'800'000'000'000'000'000;
};

// Reads a page of records, replaces one in sixteen, and stores all of it back.
class Rewrite : public Workload {
 public:
  Rewrite(uint64_t resident_bytes, uint64_t seed)
      : random_(~seed),
        source_(seed),
        pages_(resident_bytes / kPageSize),
        rows_(kPageSize / source_.record_size()) {
    for (Page& page : pages_) {
      for (size_t row = 0; row < rows_; ++row) source_.write_next(&page[row * source_.record_size()]);
    }
  }

  double step() override {
    Page& page = pages_[random_.below(pages_.size())];
    Page copy = page;
    for (size_t left = 1 + rows_ / 16; left > 0; --left) {
      source_.write_next(&copy[random_.below(rows_) * source_.record_size()]);
    }
    page = copy;
    return 1;
  }

 private:
  Random random_;
  RecordSource source_;
  std::vector<Page> pages_;
  size_t rows_;
};

// A full ring, in which each new entry overwrites the oldest bytes.
class Ring {
 public:
  explicit Ring(uint64_t size) : bytes_(size) {}

  bool has_wrapped() const { return wrapped_; }
  uint8_t* claim(size_t size) {
    if (end_ + size > bytes_.size()) {
      end_ = 0;
      wrapped_ = true;
    }
    end_ += size;
    return &bytes_[end_ - size];
  }

 private:
  std::vector<uint8_t> bytes_;
  size_t end_ = 0;
  bool wrapped_ = false;
};

// Whole new records, appended to a ring.
class Records : public Workload {
 public:
  Records(uint64_t resident_bytes, uint64_t seed) : source_(seed), ring_(resident_bytes) {
    while (!ring_.has_wrapped()) Records::step();
  }

  double step() override {
    source_.write_next(ring_.claim(source_.record_size()));
    return static_cast<double>(source_.record_size()) / kPageSize;
  }

 private:
  RecordSource source_;
  Ring ring_;
};

// Log lines, appended to a ring.
class Text : public Workload {
 public:
  Text(uint64_t resident_bytes, uint64_t seed) : source_(seed), ring_(resident_bytes) {
    while (!ring_.has_wrapped()) Text::step();
  }

  double step() override {
    const std::string_view line = source_.line();
    std::memcpy(ring_.claim(line.size()), line.data(), line.size());
    return static_cast<double>(line.size()) / kPageSize;
  }

 private:
  TextSource source_;
  Ring ring_;
};

// Inserts into and deletes from the sorted leaves of a B-tree, which shifts the entries after that place.
class Btree : public Workload {
 public:
  Btree(uint64_t resident_bytes, uint64_t seed) : random_(seed), leaves_(resident_bytes / sizeof(Leaf)) {
    for (Leaf& leaf : leaves_) {
      leaf.count = kFanout / 2 + random_.below(kFanout / 2);
      const std::span entries = std::span(leaf.entries).first(leaf.count);
      for (Entry& entry : entries) entry = new_entry(leaf);
      std::ranges::sort(entries, {}, &Entry::key);
    }
  }

  double step() override {
    Leaf& leaf = leaves_[random_.below(leaves_.size())];
    Entry* const begin = leaf.entries.data();
    Entry* const end = begin + leaf.count;
    if (leaf.count == kFanout || (leaf.count > kFanout / 2 && random_.below(2) == 0)) {
      Entry* const place = begin + random_.below(leaf.count--);
      std::copy(place + 1, end, place);
    } else {
      const Entry entry = new_entry(leaf);
      Entry* const place = std::ranges::lower_bound(begin, end, entry.key, {}, &Entry::key);
      std::copy_backward(place, end, end + 1);
      *place = entry;
      ++leaf.count;
    }
    return 1;
  }

 private:
  struct Entry {
    uint64_t key, row;
    uint32_t version, size;
  };
  static constexpr size_t kFanout = (kPageSize - sizeof(uint64_t)) / sizeof(Entry);
  struct alignas(kPageSize) Leaf {
    uint64_t count;
    std::array<Entry, kFanout> entries;
  };

  Entry new_entry(const Leaf& leaf) {
    const uint64_t key = static_cast<uint64_t>(&leaf - leaves_.data()) << 32 | random_.next() >> 32;
    return {key, ++rows_, static_cast<uint32_t>(random_.skewed_below(20)),
            static_cast<uint32_t>(random_.below(900))};
  }

  Random random_;
  std::vector<Leaf> leaves_;
  uint64_t rows_ = 0;
};

// Frees a random object and allocates another of a different size, as a cache does.
class Churn : public Workload {
 public:
  Churn(uint64_t resident_bytes, uint64_t seed) : random_(~seed), source_(seed) {
    for (uint64_t size = 0; size < resident_bytes; size += sizeof(Object) + objects_.back()->value.size()) {
      objects_.push_back(new_object());
    }
  }

  double step() override {
    objects_[random_.below(objects_.size())] = new_object();
    return 3;  // measured: the slot's page, the object's and the value's
  }

 private:
  struct Object {
    uint64_t serial;
    uint64_t key;
    std::string value;
  };

  std::unique_ptr<Object> new_object() {
    draft_.clear();
    for (uint64_t lines = 1 + random_.skewed_below(8); lines > 0; --lines) draft_ += source_.line();
    return std::make_unique<Object>(Object{++serial_, random_.next(), draft_});
  }

  Random random_;
  TextSource source_;
  std::string draft_;
  std::vector<std::unique_ptr<Object>> objects_;
  uint64_t serial_ = 0;
};

// Fills a ring with bytes that nothing can compress.
class Noise : public Workload {
 public:
  Noise(uint64_t resident_bytes, uint64_t seed) : random_(seed), pages_(resident_bytes / kPageSize) {
    for (size_t left = pages_.size(); left > 0; --left) Noise::step();
  }

  double step() override {
    Page& page = pages_[next_++ % pages_.size()];
    Random random(random_.next());
    for (size_t at = 0; at < kPageSize; at += sizeof(uint64_t)) {
      const uint64_t word = random.next();
      std::memcpy(&page[at], &word, sizeof word);
    }
    return 1;
  }

 private:
  Random random_;
  std::vector<Page> pages_;
  size_t next_ = 0;
};

// Two of the other kinds take turns, page by page. The pair changes about every 100 ms at 300 MB/s.
class Mix : public Workload {
 public:
  Mix(uint64_t resident_bytes, uint64_t seed) : random_(~seed) {
    const std::span<const Kind> others = kinds().first(kinds().size() - 1);
    for (const Kind& kind : others) parts_.push_back(kind.make(resident_bytes / others.size(), seed));
  }

  double step() override {
    if (pages_left_ <= 0) {
      pages_left_ = static_cast<double>(2000 + random_.below(10'000));
      for (Workload*& part : pair_) part = parts_[random_.below(parts_.size())].get();
    }
    Workload& part = *pair_[random_.below(pair_.size())];
    double pages = 0;
    while (pages < 1) pages += part.step();
    pages_left_ -= pages;
    return pages;
  }

 private:
  Random random_;
  std::vector<std::unique_ptr<Workload>> parts_;
  std::array<Workload*, 2> pair_{};
  double pages_left_ = 0;
};

constexpr Kind kKinds[] = {{"scatter", make<Scatter>}, {"rewrite", make<Rewrite>}, {"records", make<Records>},
                           {"text", make<Text>},       {"btree", make<Btree>},     {"churn", make<Churn>},
                           {"noise", make<Noise>},     {"mix", make<Mix>}};

}  // namespace

std::span<const Kind> kinds() { return kKinds; }

}  // namespace ccr::writer
