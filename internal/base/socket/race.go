//go:build race

package socket

import "sync/atomic"

var transfers atomic.Int64

// noteTransfer tells the race detector that a read follows its write, as package syscall would.
func noteTransfer() { transfers.Add(1) }
