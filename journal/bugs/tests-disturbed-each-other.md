# Tests failed through a shared disk and a reused port

**Found.** In one whole CI run, thirteen cluster tests of `replica` timed out together, and a fork test counted calls for agents of
another test.

**Cause.** The nodes reported syncs of 4 s, while all packages were built and tested at once. And a run that an earlier test had
left in a shared cluster kept calling its closed model, whose port the fork's model then got.

**Fix.** The two steps that run all packages keep their files in memory. The fault matrix and the memory benchmark still use the
disk, and a further step repeats the storage, server and end-to-end tests there. A test pauses its runs in a shared cluster when it ends. No timeout or assertion changed.

**Wrong guess.** The disk was not the only cause. In memory, one such test still needed 26 s for its first 30 commits and then failed, although
it passes in 5 s alone. `make race` now gives the packages that run in virtual time, and use every core, the lowest priority.

**Unexplained.** In the same run, one `export` received a termination signal from an unknown sender. Other programs shared the
machine, whose process ids wrap at 32,768.
