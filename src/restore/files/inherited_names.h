#pragma once

#include "proto/descriptor.pb.h"

namespace flockfork {

// The files that a clone has inherited are copies without a name. Gives those of its nested fork
// the paths and inodes that they have in `enclosing`, so that SecondCopies finds them there too.
void CopyInheritedNames(const proto::Descriptor& enclosing, proto::Descriptor& nested);

}  // namespace flockfork
