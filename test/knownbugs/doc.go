// Package knownbugs shows the known issues on real processes. Each test asserts the correct behavior, and
// knownbug.ExpectFailure marks the assertion that its bug makes fail. A test without that marker is the regression test
// of a bug that has been fixed.
package knownbugs
