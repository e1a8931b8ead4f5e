#include "channel/program.h"

#include <cpuid.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <sstream>

#include "base/file.h"
#include "channel/cpu_names.h"
#include "channel/cpu_scan.h"
#include "channel/elf_reader.h"
#include "channel/shared.h"
#include "compiler/embedding.h"

namespace ccr::channel {
namespace {

constexpr std::string_view kLinkAdvice =
    "build it with ccr-cc or ccr-c++ if it has a main, and otherwise "
    "link it with `pkg-config --libs ccr-guest`, or ccr::guest in CMake";

// The runtime's line table lies below, and its alias of the image above.
constexpr uint64_t kLowestSegment = 2 * kMiB;
constexpr uint64_t kHighestSegment = uint64_t{1} << 46;

struct GuestNote {
  static constexpr uint32_t kAbsent = UINT32_MAX;

  uint32_t version;
  uint32_t on_save;  // from version 2: their addresses, or 0
  uint32_t on_load;
  uint32_t layer;  // from version 3: likewise
  uint32_t fork;
  uint32_t on_restore;
  uint32_t connect = kAbsent;
};

std::optional<ByteView> find_note(ByteView elf, std::span<const Elf64_Phdr> segments, const std::string& name,
                                  std::optional<uint32_t> type = std::nullopt) {
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type != PT_NOTE) continue;
    for (Reader notes = reader_at(elf, segment.p_offset, segment.p_filesz); notes.remaining() > 0;) {
      const auto note = notes.fixed<Elf64_Nhdr>();
      const std::string_view found = as_text(notes.raw(round_up(note.n_namesz, 4))).substr(0, note.n_namesz);
      const ByteView description = notes.raw(round_up(note.n_descsz, 4));
      if (notes.ok() && found == name + '\0' && type.value_or(note.n_type) == note.n_type)
        return description.first(note.n_descsz);
    }
  }
  return std::nullopt;
}

std::optional<GuestNote> find_guest_note(ByteView elf, std::span<const Elf64_Phdr> segments) {
  const std::optional<ByteView> bytes = find_note(elf, segments, kNoteName);
  if (!bytes) return std::nullopt;
  GuestNote note{};
  std::memcpy(static_cast<void*>(&note), bytes->data(), std::min(bytes->size(), sizeof note));
  return note;
}

struct Inspection {
  ProgramInfo program;
  std::vector<Elf64_Phdr> segments;
  uint32_t version;
};

Result<std::vector<Elf64_Phdr>> list_segments(ByteView elf) {
  if (!as_text(elf).starts_with(ELFMAG)) return fail("the program is not an ELF executable");
  const auto header = Reader(elf).fixed<Elf64_Ehdr>();
  if (header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64) {
    return fail("the program is not an x86-64 executable");
  }
  Reader table = reader_at(elf, header.e_phoff, header.e_phnum * sizeof(Elf64_Phdr));
  std::vector<Elf64_Phdr> segments(header.e_phnum);
  for (Elf64_Phdr& segment : segments) {
    segment = table.fixed<Elf64_Phdr>();
    if (!table.ok() || segment.p_offset > elf.size() || segment.p_filesz > elf.size() - segment.p_offset) {
      return fail("the program is truncated or damaged");
    }
  }
  return segments;
}

Result<Inspection> inspect(ByteView elf) {
  std::vector<Elf64_Phdr> segments = CCR_TRY(list_segments(elf));
  const auto header = Reader(elf).fixed<Elf64_Ehdr>();
  const std::optional<GuestNote> note = find_guest_note(elf, segments);
  if (std::ranges::count(segments, uint32_t{PT_INTERP}, &Elf64_Phdr::p_type) != 0) {
    return fail("the program is dynamically linked, so it is not a ccr guest: {}", kLinkAdvice);
  }
  if (header.e_type == ET_DYN) {
    return fail("the program is position-independent, so it is not a ccr guest: {}", kLinkAdvice);
  }
  if (header.e_type != ET_EXEC || !note) return fail("the program is not a ccr guest: {}", kLinkAdvice);
  if (note->version < kOldestGuestVersion || note->version > kGuestVersion) {
    return fail("the program has version {} of the guest runtime, and this ccr runs {} to {}: link it again",
                note->version, kOldestGuestVersion, kGuestVersion);
  }
  ProgramInfo program = read_segments(segments, note->version);
  program.has_errands = program.protects_after_fill = note->version >= 2;
  program.has_on_restore = note->on_restore != 0;
  program.tells_ports_apart = note->connect != GuestNote::kAbsent;
  program.has_extended_calls = program.tells_ports_apart && note->connect != 0;
  program.can_save = note->on_save != 0;
  program.can_load = note->on_load != 0;
  Reader roots(find_note(elf, segments, kRootsNoteName).value_or(ByteView()));
  program.can_save_roots = roots.fixed<uint32_t>() != 0;
  program.can_load_roots = roots.fixed<uint32_t>() != 0;
  program.has_main = note->layer != 0;
  program.layer_version =
      Reader(find_note(elf, segments, "ccr-layer").value_or(ByteView())).fixed<uint32_t>();
  program.may_fork = note->fork != 0;
  if (program.data_size == 0) return fail("the program has no RELRO segment: {}", kLinkAdvice);
  if (program.data_size > kMaxHeapSize || program.thread_local_size > kGiB) {
    return fail("the program's globals are too large");
  }
  return Inspection{program, std::move(segments), note->version};
}

Result<> check_segment(const Inspection& found, const Elf64_Phdr& segment, const Elf64_Phdr& relro) {
  const ProgramInfo& program = found.program;
  const uint64_t start = segment.p_vaddr / kPageSize * kPageSize;
  const uint64_t end = segment.p_vaddr + segment.p_memsz;
  if (found.version > 1 && (start < kLowestSegment || end > kHighestSegment))
    return fail("the program has a segment at {:#x}, where the runtime keeps its own memory",
                segment.p_vaddr);
  if ((segment.p_flags & PF_W) != 0 && start < relro.p_vaddr / kPageSize * kPageSize)
    return fail("the program has writable data at {:#x}, below its globals, which would not be replicated",
                segment.p_vaddr);
  if (end <= program.data_address) return {};
  if ((segment.p_flags & PF_X) != 0)
    return fail("the program has code at {:#x}, among its globals, where it could not run", segment.p_vaddr);
  if (end > program.data_address + program.data_size) {
    return fail(
        "the program has constants above its globals, as -mcmodel=medium puts them, which the runtime of ccr "
        "0.3 "
        "overwrites: link it again with this ccr");
  }
  return {};
}

// Version 1 copies its globals in one piece, up to the last segment's initialised end.
Result<> check_for_gaps(const Inspection& found) {
  uint64_t covered = found.program.data_address;
  for (const Elf64_Phdr& segment : found.segments) {
    if (segment.p_type != PT_LOAD) continue;
    if (segment.p_vaddr / kPageSize * kPageSize > covered) {
      return fail(
          "the program has a global with an alignment that leaves a gap before it, which the runtime of ccr "
          "0.3 cannot "
          "start with: link it again with this ccr");
    }
    covered = std::max(covered, round_up(segment.p_vaddr + segment.p_memsz, kPageSize));
  }
  return {};
}

std::optional<Bytes> read_library(const Path& library) {
  std::error_code ignored;
  if (!is_regular_file(library, ignored)) return std::nullopt;
  Result<Bytes> contents = read_file(library, 4 * kGiB);
  return contents ? std::optional(std::move(*contents)) : std::nullopt;
}

// An installation may strip a library or change its search path. Its build id stays.
ByteView identity_of(ByteView library) {
  const auto segments = list_segments(library).value_or(std::vector<Elf64_Phdr>());
  return find_note(library, segments, ELF_NOTE_GNU, NT_GNU_BUILD_ID).value_or(library);
}

bool is_installed_with(const Path& program, const Path& library, ByteView contents) {
  return std::ranges::any_of(
      std::array{".", "../lib", "../lib64", "../lib/x86_64-linux-gnu"}, [&](const char* folder) {
        const auto installed = read_library(program.parent_path() / folder / library.filename());
        return installed && std::ranges::equal(identity_of(*installed), identity_of(contents));
      });
}

}  // namespace

Result<ByteView> find_guest(ByteView file) {
  const std::vector<Elf64_Phdr> segments = CCR_TRY(list_segments(file));
  if (const std::optional<ByteView> reason = find_note(file, segments, compiler::kFailureNote))
    return fail("{}", as_text(*reason));
  return find_note(file, segments, compiler::kGuestNote).value_or(file);
}

// A release that was copied out of its build folder stays good, whatever is built there later.
Result<> check_libraries(ByteView file, const Path& path) {
  const std::vector<Elf64_Phdr> segments = CCR_TRY(list_segments(file));
  std::istringstream note{
      std::string(as_text(find_note(file, segments, compiler::kLibrariesNote).value_or(ByteView())))};
  std::string linked_as, library;
  std::getline(note, linked_as, '\0');
  std::error_code ignored;
  for (uint64_t linked = 0; note >> linked && std::getline(note.ignore(), library, '\0');) {
    const std::optional<Bytes> current = read_library(library);
    if (current && compiler::fingerprint(as_text(*current)) != linked &&
        (equivalent(path, linked_as, ignored) || is_installed_with(path, library, *current)))
      return fail(
          "its library {} has changed since the guest inside it was linked. Remove the program, and build it "
          "again",
          library);
  }
  return {};
}

Result<ProgramInfo> inspect_program(ByteView elf) { return CCR_TRY(inspect(elf)).program; }

Result<ProgramInfo> inspect_new_program(ByteView elf) {
  const Inspection found = CCR_TRY(inspect(elf));
  const auto relro = std::ranges::find(found.segments, uint32_t{PT_GNU_RELRO}, &Elf64_Phdr::p_type);
  for (const Elf64_Phdr& segment : found.segments) {
    if (segment.p_type == PT_LOAD && segment.p_memsz != 0) CCR_TRY(check_segment(found, segment, *relro));
  }
  if (found.version == 1) CCR_TRY(check_for_gaps(found));
  return found.program;
}

uint64_t image_size(const ProgramInfo& program, uint64_t heap_bytes) {
  return ImageLayout(program, heap_bytes).size;
}

Result<> check_kernel() {
  const Fd faults(static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY)));
  if (!faults) return fail_errno("guests need userfaultfd, which this kernel or container does not allow");
  uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_SIGBUS | UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
  if (::ioctl(faults.get(), UFFDIO_API, &api) != 0 || (api.features & UFFD_FEATURE_WP_HUGETLBFS_SHMEM) == 0) {
    return fail("guests need userfaultfd write-protect on shared memory, from Linux 5.19 on");
  }
  return {};
}

uint64_t runtime_features(const ProgramInfo& program) {
  return (program.has_errands ? kRunsVersion2 : 0) | (program.has_on_restore ? kRunsVersion3 : 0);
}

uint64_t usable_cpu_features(ByteView elf) {
  uint64_t usable = 0;
  for (const Elf64_Phdr& segment : list_segments(elf).value_or(std::vector<Elf64_Phdr>())) {
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0)
      usable |= ~features_absent_from(elf.subspan(segment.p_offset, segment.p_filesz));
  }
  return usable & ~kRuntimeFeatures;
}

uint64_t cpu_features() {
#define CCR_HAS(feature) static_cast<bool>(__builtin_cpu_supports(feature))
  const bool features[] = {CCR_CPU_FEATURES(CCR_HAS)};
#undef CCR_HAS
  uint64_t mask = 0;
  for (size_t bit = 0; bit < std::size(features); ++bit) mask |= static_cast<uint64_t>(features[bit]) << bit;

  // Not every compiler has names for these, so they are read from the CPU, into the upper half.
  unsigned basic = 0, extended = 0, unused = 0;
  __get_cpuid(1, &unused, &unused, &basic, &unused);
  __get_cpuid_count(7, 0, &unused, &extended, &unused, &unused);
  const uint64_t others = (basic & (bit_RDRND | bit_MOVBE)) | (extended & (bit_RDSEED | bit_ADX)) |
                          ((extended & bit_SHA) != 0 ? 1 : 0);
  return mask | kRuntimeFeatures | others << 32;
}

}  // namespace ccr::channel
