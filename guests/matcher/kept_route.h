// An order's routing fields, in one slot or two.
#pragma once

#include "guests/fix/route.h"
#include "guests/matcher/slots.h"

namespace ccr::matcher {

class KeptRoute {
 public:
  static constexpr size_t kMaxSlots = 2;

  static KeptRoute& keep(Slots& slots, const fix::Route& route) {
    const std::string_view fields = route.fields();
    KeptRoute* rest = fields.size() > kBytes ? &keep_piece(slots, fields.substr(kBytes), nullptr) : nullptr;
    return keep_piece(slots, fields.substr(0, kBytes), rest);
  }

  void give_back(Slots& slots) {
    if (rest_ != nullptr) slots.give_back(*rest_);
    slots.give_back(*this);
  }

  fix::Route read() const {
    std::array<char, kMaxSlots * kBytes> fields;
    size_t size = 0;
    for (const KeptRoute* piece = this; piece != nullptr; piece = piece->rest_) {
      std::memcpy(fields.data() + size, piece->bytes_.data(), piece->size_);
      size += piece->size_;
    }
    return fix::Route::of({fields.data(), size});
  }

 private:
  static constexpr size_t kBytes = Slots::kBytes - 16;
  static_assert(kMaxSlots * kBytes >= fix::Route::kMaxBytes);

  static KeptRoute& keep_piece(Slots& slots, std::string_view fields, KeptRoute* rest) {
    KeptRoute& piece = slots.take<KeptRoute>();
    store(piece.rest_, rest);
    store(piece.size_, fields.size());
    store_bytes(piece.bytes_.data(), fields.data(), fields.size());
    return piece;
  }

  KeptRoute* rest_;
  size_t size_;
  std::array<char, kBytes> bytes_;
};

}  // namespace ccr::matcher
