# Refreshed bytecode fails job

Found by a tester (a model), area `clients`.

**Symptom.** A module on a served path has outdated bytecode from before its last edit. One item imports another module of that directory. The parent then imports the first module, and Python rewrites its .pyc file. The next item that imports it fails every attempt. No source file has changed.

**Cause.** Changed bytecode was hidden only if it had changed before its directory's first use.

**Fix.** A read of bytecode whose bytes are gone gives `ESTALE` and spares the attempt. Python then compiles the source.

**Test.** `test_item_imports_a_module_whose_bytecode_the_parent_has_refreshed`.
