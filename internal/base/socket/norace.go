//go:build !race

package socket

func noteTransfer() {}
