// The two sides of a fork. A clone can be the parent of a nested fork.
#pragma once

#include "image.h"
#include "member.h"
#include "recorder.h"
#include "scenario.h"
#include "unlinked_file.h"

namespace flockfork::promises {

struct ProcessState {
  Image image;
  UnlinkedFile file;
};

// Calls ff_fork and plays the parent. Does not return in a clone.
void RunFork(const ForkPlan& plan, ProcessState& state, const Recorder& job_recorder);

[[noreturn]] void RunClone(const ForkPlan& plan, ProcessState& state, const Member& member,
                           const Recorder& job_recorder);

// The two sides of a fork's tasks.
void SubmitAndReceiveTasks(const TaskPlan& plan, ff_cluster* queue, const Recorder& recorder);
void ExecuteTasks(const TaskPlan& plan, const Image& image, const Member& member);

}  // namespace flockfork::promises
