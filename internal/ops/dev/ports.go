package dev

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"syscall"
)

// Reserved ports come in blocks, below those that the kernel gives to outgoing connections.
const (
	firstBlock = 16020
	blockSize  = 20
	blocks     = 600
)

const loopbackHost = "127.0.0.1"

func checkPorts(base, count int) error {
	syscall.ForkLock.RLock() // or a child that another goroutine is starting could keep one bound for a while
	defer syscall.ForkLock.RUnlock()
	for port := base; port < base+count; port++ {
		l, err := net.Listen("tcp", net.JoinHostPort(loopbackHost, strconv.Itoa(port)))
		if err != nil {
			return fmt.Errorf("the cluster needs ports %d-%d; choose others with --base-port: %w", base, base+count-1, err)
		}
		_ = l.Close()
	}
	return nil
}

// ReservePorts finds unused ports. It claims each block with an abstract socket, so that the ports of a process that
// is being restarted stay out of other clusters' reach, and so that the claim ends with the caller.
func ReservePorts(count int) (base int, release func(), err error) {
	need := (count + blockSize - 1) / blockSize
	var claims []net.Listener
	release = func() {
		for _, l := range claims {
			_ = l.Close()
		}
		claims = nil
	}
	for first := 0; first+need <= blocks; first++ { // from the bottom, which leaves room for long ranges
		base = firstBlock + blockSize*first
		for i := range need {
			l, err := net.Listen("unix", "@cleave-ports-"+strconv.Itoa(base+i*blockSize))
			if err != nil {
				break
			}
			claims = append(claims, l)
		}
		if len(claims) == need && checkPorts(base, count) == nil {
			return base, release, nil
		}
		release()
	}
	return 0, nil, errors.New("there is no range of free ports; stop some dev clusters")
}
