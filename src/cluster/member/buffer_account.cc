#include "cluster/member/buffer_account.h"

#include <sys/mman.h>

#include "base/page.h"
#include "base/status.h"
#include "process/raw_syscall.h"

namespace flockfork {
namespace {

// Buffers that can go to a file leave this much of the heap to other uses.
constexpr uint64_t kHeapHeadroomBytes = uint64_t{128} << 20;

}  // namespace

// A sanitizer's mmap(2) would initialize shadow memory for the range.
bool CanGrowHeap(uint64_t size_bytes) {
  const int64_t address = InvokeSyscall(SYS_mmap, 0, size_bytes, PROT_READ | PROT_WRITE,
                                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address > 0) InvokeSyscall(SYS_munmap, address, size_bytes);
  return address > 0;
}

BufferAccount::Charge& BufferAccount::Charge::operator=(Charge&& other) noexcept {
  std::swap(account_, other.account_);
  std::swap(size_bytes_, other.size_bytes_);
  return *this;
}

BufferAccount::Charge::~Charge() {
  if (account_ == nullptr) return;
  const absl::MutexLock lock(&account_->mutex_);
  account_->SetUsedBytes(account_->used_bytes_ - size_bytes_, /*is_forced=*/true);
  account_->charge_ended_.NotifyAll();
}

std::optional<BufferAccount::Charge> BufferAccount::TryCharge(uint64_t size_bytes) {
  if (const absl::MutexLock lock(&mutex_);
      !SetUsedBytes(used_bytes_ + size_bytes, /*is_forced=*/false)) {
    return std::nullopt;
  }
  return Charge(*this, size_bytes);
}

absl::StatusOr<BufferAccount::Charge> BufferAccount::WaitForCharge(uint64_t size_bytes,
                                                                   const WaitLimit& limit) {
  const absl::MutexLock lock(&mutex_);
  FF_RETURN_IF_ERROR(
      limit.WaitUntil(charge_ended_, mutex_, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
        return SetUsedBytes(used_bytes_ + size_bytes, /*is_forced=*/used_bytes_ < kAllowanceBytes);
      }));
  return Charge(*this, size_bytes);
}

BufferAccount::Charge BufferAccount::ForceCharge(uint64_t size_bytes) {
  const absl::MutexLock lock(&mutex_);
  SetUsedBytes(used_bytes_ + size_bytes, /*is_forced=*/true);
  return {*this, size_bytes};
}

// Rounding down grants the allowance, and keeps small messages away from the host's lock.
bool BufferAccount::CanGrow() {
  if (const absl::MutexLock lock(&mutex_); used_bytes_ < kAllowanceBytes) return true;
  return TryCharge(kAllowanceBytes).has_value();
}

bool BufferAccount::SetUsedBytes(uint64_t used_bytes, bool is_forced) {
  const uint64_t demand_bytes = RoundDown(used_bytes, kAllowanceBytes);
  if (demand_bytes != RoundDown(used_bytes_, kAllowanceBytes)) {
    const Resources demand{.memory_bytes = demand_bytes, .buffer_bytes = demand_bytes};
    if (is_forced) {
      allocation_.ForceResize(demand);
    } else if (!CanGrowHeap(used_bytes - used_bytes_ + kHeapHeadroomBytes) ||
               !allocation_.Resize(demand).ok()) {
      return false;
    }
  }
  used_bytes_ = used_bytes;
  return true;
}

}  // namespace flockfork
