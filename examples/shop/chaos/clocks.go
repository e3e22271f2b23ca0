package chaos

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/config"
	"cleave/internal/ops/dev"
	"cleave/internal/store"
)

var jumps = []string{"+2h", "-2h", "+30", "-30", "+400d"}

// clocks is a directory with a file for each process, from which libfaketime takes the offset of its wall clock. That
// reaches PostgreSQL. It does not reach cleave's own processes, since Go asks the kernel.
type clocks string

// FakeTime returns the path of libfaketime, or "" if it is not installed.
func FakeTime() string {
	for _, pattern := range []string{"/usr/lib*/*/faketime", "/usr/lib*/faketime", "/usr/local/lib/faketime"} {
		if found, _ := filepath.Glob(pattern + "/libfaketime.so.1"); len(found) > 0 {
			return found[0]
		}
	}
	return ""
}

// newClocks has the cluster's processes start with clocks of their own.
func newClocks(cluster *dev.Options) (clocks, error) {
	library := FakeTime()
	if library == "" {
		return "", errors.New("install libfaketime, or choose other --faults")
	}
	dir, err := os.MkdirTemp("", "cleave-clocks-")
	if err != nil {
		return "", err
	}
	c, outer := clocks(dir), cluster.Prefix
	cluster.Prefix = func(name string) (words []string) {
		if outer != nil {
			words = outer(name)
		}
		return append(words, "env", "LD_PRELOAD="+library, "FAKETIME_TIMESTAMP_FILE="+filepath.Join(dir, name),
			"FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1")
	}
	return c, os.Chmod(dir, 0o755) // PostgreSQL may run as another user
}

func (c clocks) set(name, offset string) error {
	draft := filepath.Join(string(c), "draft")
	return errors.Join(os.WriteFile(draft, []byte(offset), 0o644), os.Rename(draft, filepath.Join(string(c), name)))
}

// jumpClock returns once the node's PostgreSQL shows the jump, unless another fault may keep it from answering.
func jumpClock(h *harness, victim string, choice int) error {
	offset := jumps[choice%len(jumps)]
	h.say("      by %s", offset)
	if err := h.clocks.set(victim, offset); err != nil || h.paired {
		return err
	}
	return await(context.Background(), "the clock of "+victim+" does not jump", func() bool { return h.clockError(victim).Abs() > 20*time.Second })
}

// clockError is how far a node's clock is off, or 0 if it does not answer.
func (h *harness) clockError(name string) time.Duration {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	for _, s := range h.rig.Config.Stores {
		if i := slices.IndexFunc(s.Nodes, func(n config.Node) bool { return n.Name == name }); i >= 0 {
			var now time.Time
			conn, err := pgx.Connect(ctx, store.NodeURL(h.rig.Config.Latest(), s.Nodes[i].Postgres))
			if err == nil && errors.Join(conn.QueryRow(ctx, "SELECT now()").Scan(&now), conn.Close(ctx)) == nil {
				return time.Until(now)
			}
		}
	}
	return 0
}

func resetClock(h *harness, victim string) error { return h.clocks.set(victim, "+0") }
