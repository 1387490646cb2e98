// Package rotation decides what a new signing key takes from the previous one.
//
// A rotation has two steps. [Prepare] runs with the root key, and returns the certificate and the first roster. That
// state is unreleased: the state of a new key replaces all earlier ones on every node that sees it, so the origin
// keeps it to itself until [Complete] has added the previous key's head and the changes that Prepare missed.
// Both are pure functions of a [PublicState]. docs/guides/recovery.md has the procedures.
package rotation
