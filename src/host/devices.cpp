#include "host/devices.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/btrfs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <fstream>
#include <sstream>

#include "notary/service.h"

namespace ccr::host {
namespace {

// A container cannot see the folder beneath its root. The containers of one machine have those in one place.
constexpr const char* kHiddenOverlay = "overlay";
constexpr Duration kLookInterval = 2s;

struct Mount {
  std::string type;
  std::string source;
  std::string options;  // of its file system
};

// A file that is missing says something of a device. One that this process lacks the means to open does not.
class Files {
 public:
  std::ifstream open(const Path& file) {
    std::ifstream stream(file);
    if (!stream) note(errno);
    return stream;
  }
  std::string first_line(const Path& file) {
    std::string line;
    std::ifstream stream = open(file);
    std::getline(stream, line);
    return line;
  }
  template <typename T>
  T or_none(Result<T> opened) {
    if (opened) return std::move(*opened);
    note(opened.error().code);
    return {};
  }
  Result<> outcome() const {
    return is_short_ ? fail("too few descriptors or too little memory to look at the disks") : Result<>();
  }

 private:
  void note(int error) { is_short_ |= error == EMFILE || error == ENFILE || error == ENOMEM; }

  bool is_short_ = false;
};

// mountinfo has a space, a comma and the like as a backslash and three octal digits.
std::string unescape(std::string_view text) {
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    const bool is_code = text[at] == '\\' && at + 3 < text.size();
    plain += is_code
                 ? static_cast<char>((text[at + 1] & 7) << 6 | (text[at + 2] & 7) << 3 | (text[at + 3] & 7))
                 : text[at];
    if (is_code) at += 3;
  }
  return plain;
}

std::optional<struct statx> status_of(const Path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE | STATX_MNT_ID, &status) != 0) return std::nullopt;
  return status;
}

std::string number_of(const struct statx& file) {
  return S_ISBLK(file.stx_mode) ? fmt::format("{}:{}", file.stx_rdev_major, file.stx_rdev_minor)
                                : fmt::format("{}:{}", file.stx_dev_major, file.stx_dev_minor);
}

class Walk : public Files {
 public:
  explicit Walk(const KernelFiles& kernel) : kernel_(kernel) {}

  std::string whole_disk(const std::string& number) {
    const Path device = kernel_.block_devices / number;
    return first_line(device / "partition").empty() ? number : first_line(device / "../dev");
  }

  // A file that holds data, or a block device's node. Returns whether it could be seen.
  bool add_path(const Path& path, std::set<std::string>& found) {
    const std::optional<struct statx> file = path.is_absolute() ? status_of(path) : std::nullopt;
    if (!file) return false;
    if (add_device(number_of(*file), found) && !S_ISBLK(file->stx_mode))
      add_mount(path, find_mount(file->stx_mnt_id), found);
    return true;
  }

  // Returns whether it is news.
  bool add_device(const std::string& number, std::set<std::string>& found) {
    const std::string whole = whole_disk(number);
    if (!found.insert(whole).second) return false;
    const Path device = kernel_.block_devices / whole;
    add_devices_in(device / "slaves", found);
    // The name of a file that was deleted still leads to its folder.
    const Path backing = first_line(device / "loop/backing_file");
    if (!add_path(backing, devices.behind_loops)) add_path(backing.parent_path(), devices.behind_loops);
    return true;
  }

  Devices devices;

 private:
  void add_devices_in(const Path& folder, std::set<std::string>& found) {
    for (const Path& link : or_none(list_directory(folder))) add_device(first_line(link / "dev"), found);
  }

  // These file systems have numbers that name no disk.
  void add_mount(const Path& path, const Mount& mount, std::set<std::string>& found) {
    if (mount.type == "btrfs") {
      add_devices_in(btrfs_devices(path), found);
    } else if (mount.type == "zfs") {
      found.insert("zfs " + mount.source.substr(0, mount.source.find('/')));
    } else if (mount.type == "overlay" && !add_path(upper_folder(mount), found)) {
      found.insert(kHiddenOverlay);
    }
  }

  Mount find_mount(uint64_t id) {
    std::ifstream lines = open(kernel_.mounts);
    for (std::string line; std::getline(lines, line);) {
      const size_t tail = line.find(" - ");
      if (!line.starts_with(fmt::format("{} ", id)) || tail == std::string::npos) continue;
      Mount mount;
      std::istringstream words(line.substr(tail + 3));
      std::getline(words, mount.type, ' ');
      std::getline(words, mount.source, ' ');  // which may be empty
      std::getline(words, mount.options);
      return mount;
    }
    return {};
  }

  static Path upper_folder(const Mount& overlay) {
    constexpr std::string_view kKey = "upperdir=";
    std::istringstream options(overlay.options);
    for (std::string option; std::getline(options, option, ',');) {
      if (option.starts_with(kKey)) return unescape(option.substr(kKey.size()));
    }
    return {};
  }

  Path btrfs_devices(const Path& path) {
    btrfs_ioctl_fs_info_args info{};
    const Fd file = or_none(open_file(path, O_RDONLY));
    if (!file || ::ioctl(file.get(), BTRFS_IOC_FS_INFO, &info) != 0) return {};
    const auto part = [&](size_t from, size_t size) {
      return fmt::format("{:02x}", fmt::join(std::span(info.fsid).subspan(from, size), ""));
    };
    return fmt::format("/sys/fs/btrfs/{}-{}-{}-{}-{}/devices", part(0, 4), part(4, 2), part(6, 2), part(8, 2),
                       part(10, 6));
  }

  const KernelFiles& kernel_;
};

Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// The coarse clocks move together, so their difference is exact. A time namespace shifts the monotonic one.
std::string name_start(const std::string& monotonic_offset) {
  std::string clock;
  int64_t seconds = 0;
  int64_t nanoseconds = 0;
  std::istringstream(monotonic_offset) >> clock >> seconds >> nanoseconds;
  while (true) {
    const Duration running = read_clock(CLOCK_MONOTONIC_COARSE);
    const Duration start = read_clock(CLOCK_REALTIME_COARSE) - running;
    if (read_clock(CLOCK_MONOTONIC_COARSE) == running)
      return fmt::format("@{}", (start + std::chrono::seconds(seconds)).count() + nanoseconds);
  }
}

void name_devices(const Devices& devices, const std::vector<std::string>& kernels,
                  directory::HostInfo& host) {
  host.device = kernels.front() + " " + devices.own;
  host.lower_devices.clear();
  host.behind_loops.clear();
  for (const std::string& kernel : kernels) {
    const auto in_full = [&](const std::string& device) { return fmt::format("{} {}", kernel, device); };
    if (kernel != kernels.front()) host.lower_devices.push_back(in_full(devices.own));
    std::ranges::transform(devices.lower, std::back_inserter(host.lower_devices), in_full);
    std::ranges::transform(devices.behind_loops, std::back_inserter(host.behind_loops), in_full);
  }
}

}  // namespace

Result<Devices> find_devices(const std::vector<Path>& folders, const KernelFiles& kernel) {
  const std::optional<struct statx> first = status_of(folders.front());
  if (!first) return fail_errno("cannot look at {}", folders.front().string());
  Walk walk(kernel);
  for (const Path& folder : folders) walk.add_path(std::filesystem::absolute(folder), walk.devices.lower);
  walk.devices.own = walk.whole_disk(number_of(*first));
  walk.devices.lower.erase(walk.devices.own);
  CCR_TRY(walk.outcome());
  return std::move(walk.devices);
}

Result<> DeviceNames::put_in(directory::HostInfo& host) {
  const Devices devices = CCR_TRY(find_devices(folders_, kernel_));
  Files files;
  const std::string boot = files.first_line(kernel_.boot_id);
  const std::string start = name_start(files.first_line(kernel_.clock_offsets));
  CCR_TRY(files.outcome());
  if (starts_.empty() || starts_.back() != start) starts_.push_back(start);
  if (starts_.size() > 2) starts_.erase(starts_.begin());
  std::vector<std::string> kernels = starts_;
  if (!boot.empty()) kernels.insert(kernels.begin(), boot);
  name_devices(devices, kernels, host);
  return {};
}

Result<Chores::Chore> watch_devices(DeviceNames names, const std::string& rack, notary::Service& notary) {
  const auto look = [names = std::make_shared<DeviceNames>(std::move(names)), rack, &notary]() -> Result<> {
    directory::HostInfo host{.rack = rack};
    CCR_TRY(names->put_in(host));
    notary.set_housing(notary::Housing::of(host));
    return {};
  };
  CCR_TRY(look());
  return Chores::Chore{kLookInterval, [look](const std::stop_token&) { std::ignore = look(); }};
}

void look_beneath_older_host(directory::HostInfo& host, const KernelFiles& kernel) {
  if (!host.version.starts_with("0.5.")) return;
  const std::string boot = Files().first_line(kernel.boot_id);
  if (!host.device.starts_with(boot + " ")) return;
  Walk walk(kernel);
  walk.devices.own = host.device.substr(boot.size() + 1);
  walk.add_device(walk.devices.own, walk.devices.lower);
  walk.devices.lower.erase(walk.devices.own);
  name_devices(walk.devices, {boot}, host);
}

}  // namespace ccr::host
