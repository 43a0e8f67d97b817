# A replaced Python process ran changed code beside the old

**Found.** A model tester of the clients changed a module that the step itself imports, or switched a symbolic link, and then killed
one process. One run saved steps of both versions.

**Cause.** The supervisor compared only the modification times of its own modules.

**Fix.** Every process records the resolved path and modification time of its modules, each second if there are new ones.

**Failed attempt.** Comparing change times, and refusing any file newer than the service, also refused after a hard link or a generated
module. A file that is saved during a slow start is therefore still missed.

**Test.** `test_child_is_not_replaced_after_a_change_of_a_module_that_a_step_imports`.
