package main

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// pressure is for how long some of the machine's processes have waited for a processor, and for a disk.
type pressure struct{ cpu, disk time.Duration }

// readPressure gives zeros if the kernel does not count that.
func readPressure() pressure {
	proc, _ := procfs.NewDefaultFS()
	waited := func(resource string) time.Duration {
		if stats, _ := proc.PSIStatsForResource(resource); stats.Some != nil {
			return time.Duration(stats.Some.Total) * time.Microsecond
		}
		return 0
	}
	return pressure{waited("cpu"), waited("io")}
}

func (p pressure) since(before pressure) pressure {
	return pressure{p.cpu - before.cpu, p.disk - before.disk}
}

func (p pressure) String() string {
	return fmt.Sprintf("something waited for a processor during %.1f s, and for a disk during %.1f s", p.cpu.Seconds(), p.disk.Seconds())
}
