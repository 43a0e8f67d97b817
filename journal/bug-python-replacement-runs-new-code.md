# A replaced Python process ran changed code beside the old

**Found.** A model tester of the clients changed a module that the step itself imports, or switched a symbolic link, and then killed
one process. One run saved steps of both versions.

**Cause.** The supervisor compared only the modification times of its own modules.

**Fix.** Every process records the resolved path and change time of its modules, each second if there are new ones. A file that changed
after the service began counts too.

**Test.** `test_child_is_not_replaced_after_a_change_of_a_module_that_a_step_imports`.
