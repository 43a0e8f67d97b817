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

**Files that are executed without an import,** as with `spec_from_file_location` or `runpy`, bypass every import hook. An audit hook now claims the file of
each code object before `exec` runs it (the cases `load_directly` and `run_file`). A periodic comparison would come after the first answers.
Steps often execute code that they have generated, so a file that the process has written or renamed is exempt
(`test_steps_of_two_processes_may_write_and_execute_one_file`). A module that was loaded at startup without an entry in `sys.modules` was missed too, and
is now found by its spec (`test_replacement_does_not_load_another_version_of_an_unregistered_module`). The hook runs for every audit event, and `id()`
raises one. In three alternating runs, `copy.deepcopy` of 50 neighbors took 170, 174 and 175 µs without it, and 308, 449 and 316 µs with it. A bound
method as the hook took 782 to 1,015 µs. Wrapping the loader would cost nothing, but sees neither `runpy` nor which files a step has written.

**Tests.** `test_child_is_not_replaced_after_a_change_of_a_module_that_a_step_imports`,
`test_child_is_not_replaced_after_a_change_that_keeps_the_time_and_size` and `test_replacement_exits_if_a_module_changes_during_its_startup`, and `test_sources.py`.

**The hook recursed.** A model tester of that change saw a service die with `RecursionError` beside a finder that asks all other finders.
The hook now ignores a search that its own thread has begun (`test_service_starts_beside_a_finder_that_asks_all_other_finders`).
That guard hid the plain spec from a finder that wraps it without a location, so the next model tester saved two versions. The hook now skips
only the finder that is asking (the case `load_wrapped`).
