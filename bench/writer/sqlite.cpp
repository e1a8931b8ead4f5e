// The workload of ccr-writer-sqlite: payments in an in-memory database, on an unmodified SQLite.
#include <sqlite3.h>

#include <cstdio>
#include <cstdlib>

#include "bench/writer/content.h"
#include "bench/writer/workload.h"

namespace ccr::writer {
namespace {

constexpr const char* kSchema = R"(
  CREATE TABLE accounts (id INTEGER PRIMARY KEY, owner TEXT, balance INTEGER, payments INTEGER);
  CREATE TABLE payments (id INTEGER PRIMARY KEY, account INTEGER, amount INTEGER, memo TEXT);
  CREATE INDEX payments_by_account ON payments (account, id);
)";
constexpr uint64_t kBytesPerAccount = 325;  // measured, with its share of the payments that are kept
constexpr uint64_t kPaymentsPerAccount = 2;
constexpr int kPaymentsPerTransaction = 8;
constexpr double kPagesPerPayment = 6;  // measured: 5.5 in 256 MiB, and 6.6 in 1 GiB

class Database {
 public:
  Database() {
    expect(sqlite3_open(":memory:", &handle_), SQLITE_OK);
    execute(kSchema);
  }
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;
  ~Database() {
    while (sqlite3_stmt* statement = sqlite3_next_stmt(handle_, nullptr)) sqlite3_finalize(statement);
    sqlite3_close(handle_);
  }

  void execute(const char* sql) { expect(sqlite3_exec(handle_, sql, nullptr, nullptr, nullptr), SQLITE_OK); }

  // The statement lasts as long as the database.
  sqlite3_stmt* prepare(const char* sql) {
    sqlite3_stmt* statement = nullptr;
    expect(sqlite3_prepare_v2(handle_, sql, -1, &statement, nullptr), SQLITE_OK);
    return statement;
  }

  void run(sqlite3_stmt* statement, const auto&... values) {
    [[maybe_unused]] int index = 0;
    (expect(bind(statement, ++index, values), SQLITE_OK), ...);
    expect(sqlite3_step(statement), SQLITE_DONE);
    sqlite3_reset(statement);
  }

 private:
  static int bind(sqlite3_stmt* statement, int index, uint64_t number) {
    return sqlite3_bind_int64(statement, index, static_cast<sqlite3_int64>(number));
  }
  static int bind(sqlite3_stmt* statement, int index, std::string_view text) {
    return sqlite3_bind_text(statement, index, text.data(), static_cast<int>(text.size()), SQLITE_STATIC);
  }

  void expect(int status, int wanted) const {
    if (status == wanted) return;
    std::fprintf(stderr, "SQLite failed: %s\n", sqlite3_errmsg(handle_));
    std::abort();
  }

  sqlite3* handle_ = nullptr;
};

class Payments : public Workload {
 public:
  Payments(uint64_t resident_bytes, uint64_t seed)
      : random_(~seed), text_(seed), accounts_(resident_bytes / kBytesPerAccount) {
    database_.run(begin_);
    for (uint64_t account = 0; account < accounts_; ++account) {
      database_.run(open_account_, account, text_.word(), random_.below(100'000'000));
    }
    while (payments_ < accounts_ * kPaymentsPerAccount) record(draw_payment());
    database_.run(commit_);
  }

  double step() override {
    database_.run(begin_);
    for (int made = 0; made < kPaymentsPerTransaction; ++made) {
      database_.run(forget_, payments_ - accounts_ * kPaymentsPerAccount);
      const Payment payment = draw_payment();
      record(payment);
      database_.run(credit_, payment.amount, payment.account);
    }
    database_.run(commit_);
    return kPaymentsPerTransaction * kPagesPerPayment;
  }

 private:
  struct Payment {
    uint64_t account, amount;
  };

  Payment draw_payment() { return {random_.below(accounts_), random_.skewed_below(1'000'000)}; }
  void record(const Payment& payment) {
    database_.run(record_, payments_++, payment.account, payment.amount, text_.line());
  }

  Random random_;
  TextSource text_;
  uint64_t accounts_;
  uint64_t payments_ = 0;
  Database database_;
  sqlite3_stmt* begin_ = database_.prepare("BEGIN");
  sqlite3_stmt* commit_ = database_.prepare("COMMIT");
  sqlite3_stmt* open_account_ = database_.prepare("INSERT INTO accounts VALUES (?, ?, ?, 0)");
  sqlite3_stmt* record_ = database_.prepare("INSERT INTO payments VALUES (?, ?, ?, ?)");
  sqlite3_stmt* forget_ = database_.prepare("DELETE FROM payments WHERE id = ?");
  sqlite3_stmt* credit_ =
      database_.prepare("UPDATE accounts SET balance = balance + ?, payments = payments + 1 WHERE id = ?");
};

constexpr Kind kKinds[] = {{"sqlite", make<Payments>}};

}  // namespace

std::span<const Kind> kinds() { return kKinds; }

}  // namespace ccr::writer
