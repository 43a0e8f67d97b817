# Export formats

The target is 500,000 records/s. Servers send records in their stored encoding and the client converts them, so one route serves
`export`, `verify`, `input` and `from`, and an export takes little CPU from a live run. [bulk-reads.md](bulk-reads.md) covers the transfer.

## Encoder speed

`go test ./internal/cli/export -bench . -benchtime 3000000x -cpu 1,4 -count 3`, records of the 20,000-agent town, output discarded,
on a shared 32-core AMD EPYC at a load average of about 15.

| Encoder | Records/s, three runs | Bytes per record |
| --- | --- | --- |
| JSON Lines, 1 core | 6.7 to 8.9 million | 299 |
| Parquet with Zstandard, 1 core, one row group at a time | 316,000 to 460,000 | 73 |
| **The same, 4 cores, four row groups at a time** | 1.08 to 1.35 million | 73 |

Serial Parquet misses the target, so row groups are encoded concurrently and committed in order. A row group ends at 32 MiB of records
and not at a row count, because records range from 50 B to 2 MiB.

## Schema

- JSON values are string columns. Inferring nested columns would need a first pass, fail on values of mixed types, and lose duplicate keys and
  number spelling. As text, the Parquet file converts back to the JSON Lines export byte for byte, which a test does with PyArrow.
- A JSON null is the text `null`, so that every cell parses.
- Pages use version 1 with plain or dictionary encoding, the oldest features of the format. Only PyArrow and parquet-go were tested as readers.
