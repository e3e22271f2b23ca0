// Package stack looks after a goroutine's stack.
package stack

import "runtime"

// Grow comes first in a goroutine that will query a store. Its stack would otherwise double three times on the way, each time with
// more frames to copy, which took a sixteenth of a router's CPU in a checkout.
//
//go:noinline
func Grow() {
	var room [10 << 10]byte
	runtime.KeepAlive(&room)
}

// maxFrames leave room for the deepest statement that the parser takes, within the 1 GB at which Go ends the process.
const maxFrames = 50_000

// IsDeep is for a recursion that goes from one of a schema's objects to the next, which no limit on a statement bounds.
func IsDeep() bool {
	var caller [1]uintptr
	return runtime.Callers(maxFrames, caller[:]) > 0
}
