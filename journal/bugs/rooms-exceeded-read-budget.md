# Maps with rooms exceeded a server's memory budget for reads

**Found by.** a model that read the change that [added rooms to maps](maps-omit-rooms.md).

**Symptom.** Each client that stopped reading a map held its rooms, up to 128 bytes an agent and their copies, beyond the budget.

**Cause.** A map reserved 24 bytes for each agent, which covers positions and clocks.

**Fix.** Once a map of a run has had a room, every map of that run reserves 512 bytes more for each agent. The first one is
discarded and read again, as a large record is. This covers live, saved and partial maps.

**Cost.** One repeated read for each run and server. Fewer maps with rooms are served at once.

**Test.** `TestStalledMapsReserveMemoryForTheirRooms`.
