package big

import (
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/move/mover"
	"cleave/internal/move/replicate"
	"cleave/internal/ops/dev"
)

const tellEvery = time.Minute // how a long step is doing

// steps prints a line for each step, as it ends.
type steps struct {
	out     io.Writer
	cluster *dev.Cluster
	writers *writers
	ended   chan struct{}
	start   time.Time

	mu          sync.Mutex
	name        string
	began, told time.Time
	written     int
	most        usage
}

// usage is in bytes. Memory is the processes' own, so it leaves out shared buffers and the kernel's cache.
type usage struct {
	disks, stores [2]int
	movers        int
}

func watchSteps(out io.Writer, cluster *dev.Cluster, writers *writers) *steps {
	s := &steps{out: out, cluster: cluster, writers: writers, ended: make(chan struct{}), start: time.Now()}
	fmt.Fprintf(out, "%-28s %8s %9s %8s %10s %15s %22s\n", "", "", "", "", "", "most disk, GB", "most own memory, MB")
	fmt.Fprintf(out, "%-28s %8s %9s %8s %10s %7s %7s %8s %6s %6s\n", "step", "s", "writes/s", "p99, ms", "most, ms", source, target, source, target, "movers")
	go func() {
		for {
			select {
			case <-s.ended:
				return
			case <-time.After(time.Second):
				s.measure()
			}
		}
	}()
	return s
}

func (s *steps) close() {
	s.begin("")
	close(s.ended)
}

func (s *steps) measure() {
	var now usage
	for i, store := range s.cluster.Config.Stores {
		for _, n := range store.Nodes {
			now.stores[i] += s.cluster.OwnMemory(n.Name)
			_ = filepath.WalkDir(n.Dir, func(_ string, file fs.DirEntry, err error) error {
				if err != nil {
					return nil //nolint:nilerr // files come and go
				}
				if info, err := file.Info(); err == nil {
					now.disks[i] += int(info.Size())
				}
				return nil
			})
		}
	}
	now.movers = s.cluster.OwnMemory(s.cluster.Names(config.RoleMover)...)
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range now.disks {
		s.most.disks[i], s.most.stores[i] = max(s.most.disks[i], now.disks[i]), max(s.most.stores[i], now.stores[i])
	}
	s.most.movers = max(s.most.movers, now.movers)
}

// begin ends the step under way, unless it has the same name.
func (s *steps) begin(name string) {
	s.mu.Lock()
	same := name == s.name
	s.mu.Unlock()
	if same {
		return
	}
	s.measure()
	s.mu.Lock()
	defer s.mu.Unlock()
	written, p99, slowest := s.writers.take()
	if took, u := time.Since(s.began).Seconds(), s.most; s.name != "" {
		fmt.Fprintf(s.out, "%-28s %8.1f %9.0f %8d %10d %7.1f %7.1f %8d %6d %6d\n", s.name, took, float64(written-s.written)/took, p99.Milliseconds(), slowest.Milliseconds(),
			gigabytes(u.disks[0]), gigabytes(u.disks[1]), u.stores[0]>>20, u.stores[1]>>20, u.movers>>20)
	}
	s.name, s.began, s.told, s.written, s.most = name, time.Now(), time.Now(), written, usage{}
}

// follow takes the steps of a move from its status.
func (s *steps) follow(g mover.GroupStatus) {
	switch step, _, _ := strings.Cut(g.Detail, ";"); {
	case slices.Contains(replicate.Steps, replicate.Step(step)):
		s.begin(step)
	case g.Phase == "verifying", g.Phase == "copying" && g.Detail == "" && s.name == "preparing":
		s.begin(g.Phase)
	}
	if time.Since(s.told) > tellEvery {
		s.told = time.Now()
		s.say("%s: %d rows, %.0f%% of the move, %.0f s left; %s", g.Phase, g.RowsCopied, 100*g.Progress, g.SecondsLeft, g.Detail)
	}
}

func (s *steps) say(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintf(s.out, "  at %.0f s: %s\n", time.Since(s.start).Seconds(), fmt.Sprintf(format, args...))
}
