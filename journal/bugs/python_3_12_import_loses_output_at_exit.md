# On Python 3.12, the import lost unflushed files at exit

Found by a tester (a model), area `clients`. It is in 0.4.0 too.

**Symptom.** After `import flockfork`, a script that left an open file to the interpreter's exit wrote 4,154 of 5,000 lines, with status 0.

**Cause.** The package's searches unfreeze all objects, and freeze them again if the program had frozen any. Python 3.12 counts 375 immortal
objects as frozen, so the package froze everything, and the globals of `__main__` were never finalized.

**Fix.** The program counts as having frozen objects only if the search does not find the `sys` module. The frozen counts were then unchanged, and
frozen objects found, on 3.10 to 3.15 and a free-threaded 3.14.

**Cost.** One more search of the heap on 3.12, and in programs that have called `gc.freeze`.

**Test.** `test_immortal_objects_do_not_make_map_freeze_the_parent` imitates that count on Debian's 3.11, and was seen to fail on the old code.
The tester's script passes on 3.12.1.
