# `cluster recover` excluded servers that held later steps

A model tester of recovery found two ways to lose served steps.

- The survivor's map predated a server that was rebooting. The check that every other server is up covered only that map, and the
  recovered map then outranked the newer one.
- In a partition, the command asked one server of the minority, which removed a majority that the command itself could reach.

A server now refuses while an id that any `--peers` names is silent, unknown to its map and not named as lost. The command also asks every
address that it knows, before the prompt and again after it. It refuses if a server answers that is named as lost, or that the map lacks.

Cost: up to 3 s for each of the two checks if an address drops packets. A server that is down, and that no map or `--peers` of the
survivors names, cannot be waited for. A plain HTTP request gets only the server's check.

Tests: `TestCore_RecoverCluster_WaitsForAServerThatTheMapLacks`, `TestRecoverCluster_RefusesToExcludeAServerThatAnswers`.

## Two ways around the command's check

Another model tester removed a majority that was 40 ms away. The command asked a learned address only after its first poll had answered.
It now fetches the server lists itself, and waits for every address in them. Test:
`TestRecoverCluster_AsksALostServerThatHasNotAnsweredThePollYet`.

Commands of earlier releases have no such check, so the servers now refuse their recoveries. Other HTTP clients are accepted as before.
Test: `TestOnlyAnOlderCommandIsRefusedARecovery`.
