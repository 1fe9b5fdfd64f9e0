#pragma once

#include <atomic>
#include <cstddef>
#include <utility>

#include "guest/malloc_ptr.h"

namespace flockfork::guest {

// A lock-free list, so that a fork at any instant leaves a usable copy. It has no destructor,
// because other threads may use a global list during exit(3).
template <typename Value>
class AtomicList {
 public:
  // Returns false if memory is exhausted.
  bool Push(const Value& value) {
    Node* node = AllocateZeroed<Node>().release();
    if (node == nullptr) return false;
    *node = {value, newest_.load()};
    while (!newest_.compare_exchange_weak(node->older, node)) {
    }
    return true;
  }

  // Must not run concurrently with Drain. Recurses once per value, so it suits short lists.
  template <typename Visitor>
  void VisitOldestFirst(Visitor visit) const {
    VisitFrom(newest_.load(), visit);
  }

  // Removes every value and passes it to `visit`, newest first.
  template <typename Visitor>
  void Drain(Visitor visit) {
    for (MallocPtr<Node> node(newest_.exchange(nullptr)); node; node.reset(node->older)) {
      visit(node->value);
    }
  }

 private:
  struct Node {
    Value value;
    Node* older;
  };

  template <typename Visitor>
  static void VisitFrom(const Node* node, Visitor& visit) {  // NOLINT(misc-no-recursion)
    if (node == nullptr) return;
    VisitFrom(node->older, visit);
    visit(node->value);
  }

  std::atomic<Node*> newest_ = nullptr;
};

}  // namespace flockfork::guest
