// Writes the seccomp programs of the host and of the runtime. Nothing here calls a library.
#pragma once

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>

#include <cstddef>
#include <cstdint>

#include "channel/image_layout.h"

namespace ccr::channel {

// The first rule that matches decides. Of several filters the strictest does: a trap, then the newest's
// error.
class Filter {
 public:
  constexpr Filter() {
    load(offsetof(seccomp_data, arch));
    add(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AUDIT_ARCH_X86_64, 1, 0));
    answer(SECCOMP_RET_KILL_PROCESS);
  }

  constexpr void allow(uint32_t call) { decide(call, SECCOMP_RET_ALLOW); }
  constexpr void refer(uint32_t call) { decide(call, SECCOMP_RET_USER_NOTIF); }
  constexpr void fail(uint32_t call, uint32_t error) { decide(call, SECCOMP_RET_ERRNO | error); }
  constexpr void allow_with(uint32_t call, uint32_t argument, uint32_t value) {
    allow_if(call, offsetof(seccomp_data, args) + 8 * argument, BPF_JEQ, value);
  }
  // Only where that argument points above the guest's own view of its image.
  constexpr void allow_outside_state(uint32_t call, uint32_t argument = 0) {
    allow_if(call, offsetof(seccomp_data, args) + 8 * argument + 4, BPF_JGE, kAliasAddress >> 32);
  }
  constexpr void allow_first_outside_state(uint32_t call, uint32_t arguments) {
    while (--arguments > 0) {
      load(offsetof(seccomp_data, args) + 8 * arguments + 4);
      skip_unless(BPF_JGE, kAliasAddress >> 32, kStepsOfAllowIf + 2 * (arguments - 1));
    }
    allow_outside_state(call);
  }
  constexpr void trap_descriptors_from(uint32_t call, uint32_t first) {  // and AT_FDCWD
    decide_if(call, offsetof(seccomp_data, args), BPF_JGE, first, SECCOMP_RET_TRAP);
  }
  // A static program's code lies below 4 GiB, and the vDSO above.
  constexpr void trap_code_but_for(uint32_t instruction) {
    load(offsetof(seccomp_data, instruction_pointer) + 4);
    skip_unless(BPF_JEQ, 0, 3);
    load(offsetof(seccomp_data, instruction_pointer));
    add(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, instruction, 1, 0));
    answer(SECCOMP_RET_TRAP);
    answer(SECCOMP_RET_ALLOW);
  }
  constexpr void allow_the_rest() { answer(SECCOMP_RET_ALLOW); }
  constexpr void trap_the_rest() { answer(SECCOMP_RET_TRAP); }
  constexpr void fail_the_rest(uint32_t error) { answer(SECCOMP_RET_ERRNO | error); }

  sock_fprog program() const { return {size_, const_cast<sock_filter*>(steps_)}; }

 private:
  static constexpr uint8_t kStepsOfAllowIf = 5;

  constexpr void add(sock_filter step) { steps_[size_++] = step; }
  constexpr void load(uint32_t offset) { add(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset)); }
  constexpr void answer(uint32_t action) { add(BPF_STMT(BPF_RET | BPF_K, action)); }
  constexpr void skip_unless(uint16_t test, uint32_t value, uint8_t steps) {
    add({static_cast<uint16_t>(BPF_JMP | test | BPF_K), 0, steps, value});
  }
  constexpr void decide(uint32_t call, uint32_t action) {
    load(offsetof(seccomp_data, nr));
    skip_unless(BPF_JEQ, call, 1);
    answer(action);
  }
  constexpr void allow_if(uint32_t call, uint32_t offset, uint16_t test, uint32_t value) {
    decide_if(call, offset, test, value, SECCOMP_RET_ALLOW);
  }
  constexpr void decide_if(uint32_t call, uint32_t offset, uint16_t test, uint32_t value, uint32_t action) {
    load(offsetof(seccomp_data, nr));
    skip_unless(BPF_JEQ, call, 3);
    load(offset);
    skip_unless(test, value, 1);
    answer(action);
  }

  sock_filter steps_[320] = {};
  uint16_t size_ = 0;
};

}  // namespace ccr::channel
