// Package stack spares a short-lived goroutine the copying of its stack.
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
