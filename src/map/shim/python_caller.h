#pragma once

namespace flockfork {

// Returns whether the calling thread runs Python's search for modules or packages. In a thread of
// Python, it waits for the global interpreter lock.
bool IsCalledByPythonImport();

// The same for os.path.realpath and os.path.islink, which treat a missing file like a regular one.
bool IsCalledByPythonLinkTest();

// The same for linecache, which reads the source lines of a traceback.
bool IsCalledByPythonTraceback();

// Returns whether `path` is the __file__ of a module, which a traceback printed by C code opens.
bool IsImportedPythonFile(const char* path);

bool HasPythonInterpreter();

}  // namespace flockfork
