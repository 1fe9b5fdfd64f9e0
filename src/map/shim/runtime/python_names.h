#pragma once

namespace flockfork {

// Python's tempfile reseeds only in a process with a new ID, so all tasks would use the same names.
// Makes a Python interpreter in this process reseed it before its main thread continues.
void ReseedPythonTemporaryNames();

}  // namespace flockfork
