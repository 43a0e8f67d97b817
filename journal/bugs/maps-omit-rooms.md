# Maps omitted the room of every idle agent, and the live map all rooms

**Found by** model testers of the HTTP API, of recorded histories and of the dashboard.

**Symptom.** `/map?step=t` listed a sleeping agent in no room, although its record had one. The dashboard showed neighbors through walls.

**Cause.** An idle step takes its public value and its attributes from the record that began the period. A scan that omitted public values
skipped that lookup, and so lost the attributes too. The coordinator's live map had no field for rooms.

**Fix.** Every resolved idle step reads its source. The live map has the room of each agent's latest saved step.

**Cost.** A saved map reads one more summary for each idle agent. The peer protocol has a new field.

**Test.** `TestEveryMapHasTheRoomsOfIdleAndActiveAgents`.
