# Templates misordered amounts, took 1 for false and sent printf errors

**Found.** A model tester of the outputs got prompts that put "950,000" above "1,200,000", called an agent with `sick` 1 healthy, and
contained `%!d(string=12.5)`.

**Cause.** Texts with digits were refused only if padding the digits changed their order, which misses signs, separators and units. A
boolean was converted only against a string. The check of `printf` was off whenever a literal percent sign could be mistaken for the
marker of an error.

**Fix.** In revision 2, two texts whose order depends on numbers need the same notation, and one that is not negative, a fraction, a
date with its year last or a 12-hour time. Numbers compare with booleans. `printf` is first tried without percent signs. Earlier runs
keep their rules, and their scenarios load with the latest revision that accepts them.

**Test.** The `TestTemplate` tests and `TestRevision1_KeepsItsTemplateRulesAndWalks` in `revision2_test.go`, and
`TestEarlierRevisionLoadsWhatTheLatestRefuses`.
