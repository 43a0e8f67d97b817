# Reading other projects' agent files

Only JSON Lines with five exact keys loaded. The public files that were examined have none of that shape:

| Source | Shape | Needs |
| --- | --- | --- |
| Generative Agents, `environment/0.json` | An object keyed by name, with `maze`, `x` and `y` | Keyed objects; a mapping for `maze` |
| OASIS, Reddit users | An indented array with no id and no position | `columns.id`, `positions` |
| OASIS, Twitter users | CSV with pandas' unnamed index, integer ids and lists in cells | `""` as a column name, `columns.json` |
| OASIS, personas | CSV with multi-line prompts and JSON in cells | Line numbers that are not row numbers |

The surprise was that three of four have no coordinates, so a column mapping alone would have loaded one.

| Question | Chosen | Rejected |
| --- | --- | --- |
| CSV types | Text unless the column is listed in `json` | Inference turns the code `1e5` into a number, and one odd row changes a column's type. |
| Unassigned columns | An error that lists them all | A default of `private` sends unread data to a paid model; dropping loses it. |
| JSON shape | By content: an object whose members are all objects cannot be an agent | By extension: JSON Lines in a `.json` file has always loaded. |
| Key order of a mapped value | The scenario's | The file's, with which moving a column changes every request. |
| Random positions | SHA-256 of seed and id | A generator in file order, with which one new row moves every later agent. |

Rewriting four samples in 130 ways found one bug: the advice for `NaN` was lost when the decoder's buffer ended inside the word.
A row of totals is read as an agent, and a space after a delimiter as text. Both are valid input, so they are only documented.

## Speed

`BenchmarkLoadMillionAgents`: 1,000,000 shuffled agents, 282 MB of JSON Lines, three alternating runs on a heavily loaded machine.

| Reader | Seconds | Allocated | Allocations |
| --- | --- | --- | --- |
| Lines, with a map for each | 5.6, 7.0, 6.2 | 951 MB | 13 million |
| One stream, reused members | 5.7, 6.4, 6.0 | 619 MB | 6 million |

The other formats took 4.8 to 6.7 s. Sorting by id is 30% of the time, and parsing 20%.
