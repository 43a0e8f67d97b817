# Filters on a Parquet export returned no rows

**Found.** A model tester of the workflow filtered an export on `room` in Spark and DataFusion, and got no rows and no error. PyArrow,
the only reader in the tests, ignores page indexes.

**Cause.** JSON columns are written with `SkipPageBounds`. parquet-go then still writes a column index, with the empty string as both
bounds of every page.

**Fix.** The footer is encoded again without references to the page index. Row group statistics remain.

**Failed attempts.** Removing the index of only the JSON columns made the reader of parquet-go panic, since it assumes that the indexes
are contiguous. True bounds were rejected from the source: the library puts both values of every column chunk into the footer
untruncated, up to 2 MiB for each column and row group.

**Cost.** A reader skips row groups by `step` or `id`, but no longer pages within one.

**Test.** `TestDataFusionFiltersEveryColumnLikeJSONLines`, and `TestParquetHasStatisticsOfRowGroupsButNoPageIndex`, which needs only
Go.
