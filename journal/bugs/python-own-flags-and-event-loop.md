# serve_steps failed in a program with its own flags or event loop

**Found.** A model tester of the Python package got exit status 2 from a program with its own flags, and a `RuntimeError` in a
notebook.

**Cause.** The parser owned the whole command line, and the service started its event loop in the calling thread.

**Fix.** Unknown flags are left to the program and named on stderr, without their values. One that is nearly a flag of the service
is still refused. Inside a running loop, the service gets a thread, to which the main thread relays the stop signals.

**Cost.** Flags can no longer be abbreviated, which was not documented.

**Tests.** `test_program_may_have_its_own_flags`, `test_misspelled_flag_is_refused` and
`test_service_runs_and_drains_inside_a_running_event_loop`.
