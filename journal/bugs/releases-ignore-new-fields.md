# Commands, workers and servers of different releases ignored each other's new fields

**Found by** model testers of upgrades and of recovery.

**Symptom.** An old cluster or worker ran a scenario without its `param_changes`. An old command forked a run without its undelivered messages,
and printed wrong inputs. All exited with 0.

**Cause.** Protobuf drops unknown fields. The HTTP API had no version, and the other two protocols had gained fields under version 3.

**Fix.**

- The worker and peer protocols have version 4.
- Commands and servers exchange `Outstep-Api-Version`, and refuse any other. An old server would execute a request before the command saw its
  response, so a command sends one with an effect only to a server that has announced its version.
- Old commands announce nothing, and neither do plain HTTP clients, which must keep working. A server recognizes an old command by Go's user agent
  together with an empty `uid` parameter and headers that are not Go's defaults. Every command that names a run begins with such a request.
  The old `cluster` commands and the list of runs are not recognized, and remain accepted.
- A submission or backup whose spec has an unknown field is refused.

Refusing only the runs that use a newer feature was rejected: it needs a list for each release, and one forgotten entry repeats this bug.

**Cost.** The upgrade stops all servers at once, and users' commands must be upgraded with them. A command's first request with an effect may take
one more round trip.

**Tests.** `TestCommandsSendNothingWithAnEffectToAServerOfAnotherVersion`, `TestServersRefuseCommandsOfOtherVersionsButNoPlainClient`,
`TestServer_RefusesOtherProtocolVersions` and `TestASettingOfALaterReleaseIsRefused`.
