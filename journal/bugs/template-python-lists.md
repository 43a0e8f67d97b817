# Templates misread lists that Python wrote to a CSV file

**Found.** A model tester of the clients and connectors got 12 as the length of the cell `['bo', 'cy']`, true for the cell `[]`,
and equality for two different integers above 2^63.

**Cause.** Only valid JSON was recognized as a list, and only by `len` and `index`. Large integers were compared as floats.

**Fix.** Revision 2 also refuses Python's notations, checks `slice` and conditions, and compares integers exactly. `slice` of
ordinary text still counts bytes, as Go documents.

**Tests.** `TestTemplate_RefusesListsAsPythonWritesThem` and `TestTemplate_ComparesIntegersOfAnySize`.
