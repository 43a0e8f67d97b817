// Package knownbugs shows the README's known issues on real processes. Each test asserts the correct behavior, and
// knownbug.ExpectFailure marks the assertion that its bug makes fail. A test without it guards the fix of a former issue.
package knownbugs
