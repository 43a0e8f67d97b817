# assert_step_is_pure passed steps that read the clock

**Found.** A model tester of the outputs used `datetime.now`, `strftime`, `gmtime` and an imported `time`.

**Cause.** The check replaced two attributes of the module `time`, which C code and imported names bypass.

**Fix.** It uses time-machine, which patches the C functions.

**Cost.** The package has one more dependency.

**Test.** Four more cases of `test_dependency_is_detected`.
