# A replaced Python process ran changed code beside the old

**Found.** A model tester of the clients changed a module that the step itself imports, or switched a symbolic link, and then killed
one process. One run saved steps of both versions.

**Cause.** The supervisor compared only the modification times of its own modules.

**Fix.** Every process records the resolved path, time and size of its modules, and a digest of those in Python, each second if
there are new ones. A replacement compares them again after its own imports.

**Failed attempt.** Comparing change times, and refusing any file newer than the service, also refused after a hard link or a generated
module. Modification times alone missed a deployment that keeps them.

**The first processes** could still differ if a file changed between their imports of it. Now the first to load a path publishes a digest of its content, and any
other that finds different content exits: before it serves, or in an import hook before a step loads the module. Times are not compared, so a program may
generate the same module at every start. A model tester found that this ended a process whose step rewrote and imported its own module, so each process
checks a path only once.

**Other sources of modules.** A model tester of the clients got two versions into one run from an editable installation and from a zip file. The hook asked
only the finder of `sys.path`, and took an archive's member for a module without a file. It now asks every later finder, and reads members.

**Remaining.** A step that executes a file itself, as with `spec_from_file_location`, bypasses every import hook. A periodic comparison was rejected on paper,
since it would come after the first answers. The case `load_directly` in `test_sources.py` is expected to fail.

**A failed attempt.** An audit hook claimed the file of each code object before `exec` ran it, unless the process had written that file. It fixed
`load_directly`, but a model tester of the fix found that it broke services that had worked, so it was undone.

| Service | Without the hook | With it |
| --- | --- | --- |
| Each process writes the same `policy.py` at startup and executes it. Both are killed. | 10 of 10 later calls answered | 0 of 10 |
| A step has a subprocess generate a file, and executes it. | 20 of 20 calls answered | A process exits, and is not replaced. |
| `copy.deepcopy` of 50 neighbors, in three alternating runs | 170, 174 and 175 µs | 308, 449 and 316 µs |

Ignoring the modification time corrects the first row. Nothing corrects the second, since a process cannot tell a subprocess's write from a user's edit.
Wrapping the loader would avoid the third, but sees neither `runpy` nor which files a step has written.

**Tests.** `test_child_is_not_replaced_after_a_change_of_a_module_that_a_step_imports`,
`test_child_is_not_replaced_after_a_change_that_keeps_the_time_and_size` and `test_replacement_exits_if_a_module_changes_during_its_startup`, and `test_sources.py`.

**The hook recursed.** A model tester of that change saw a service die with `RecursionError` beside a finder that asks all other finders.
The hook now ignores a search that its own thread has begun (`test_service_starts_beside_a_finder_that_asks_all_other_finders`).
That guard hid the plain spec from a finder that wraps it without a location, so the next model tester saved two versions. The hook now skips
only the finder that is asking (the case `load_wrapped`).
