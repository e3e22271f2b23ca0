// Package postgres runs one PostgreSQL for a supervisor: its directory, its settings and its processes.
// It decides nothing.
package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"cleave/internal/base/config"
	"cleave/internal/node/wal"
	"cleave/internal/pg/pgbackrest"
	"cleave/internal/pg/pgbin"
)

// spareRoom is the free space below which a disk counts as full.
const spareRoom = 32 << 20

// Server is a node's directory. Only Full, Trusted and those for an offer of unlogged relations may be called while another method runs.
type Server struct {
	cluster *config.Cluster
	store   config.Store
	node    config.Node
	bin     pgbin.Dir
	dir     string
	data    string
	log     wal.Dir
	lock    *os.File
	witness *os.File // a file of the data directory, held open so that no other can get its inode
	trusted atomic.Bool
}

// Open takes a node's directory for this process alone, and ends whatever an earlier supervisor left running there.
func Open(ctx context.Context, c *config.Cluster, sc config.Store, n config.Node) (*Server, error) {
	bin, err := pgbin.Find(c.PGBin)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(n.Dir, 0o755); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(n.Dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return nil, err
	}
	n.Postgres = config.Bound(n.Postgres)
	s := &Server{cluster: c, store: sc, node: n, bin: bin, dir: dir, data: filepath.Join(dir, "data")}
	s.log = wal.Dir(filepath.Join(s.data, "pg_wal"))
	if s.lock, err = os.Open(dir); err != nil {
		return nil, err
	}
	if err := s.take(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Server) take(ctx context.Context) error {
	if err := syscall.Flock(int(s.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("another supervisor is using %s: %w", s.dir, err)
	}
	s.killAll()
	s.Replaced()
	s.trusted.Store(exists(s.path("trusted")))
	if err := pgbin.Own(s.dir); err != nil {
		return err
	}
	if s.Full() {
		return s.noteVersion(ctx) // the node can still report its log, and it writes these files before each start
	}
	if err := errors.Join(s.writeCertificates(), s.checkSettings(ctx)); err != nil {
		return err
	}
	return s.noteVersion(ctx)
}

// Close gives the directory up.
func (s *Server) Close() error {
	_ = s.witness.Close()
	return s.lock.Close()
}

func (s *Server) path(name string) string { return filepath.Join(s.dir, name) }

func (s *Server) replicated() bool { return len(s.store.Nodes) > 1 }

// Full says whether the disk is nearly full.
func (s *Server) Full() bool {
	var fs syscall.Statfs_t
	return syscall.Statfs(s.dir, &fs) == nil && fs.Bavail*uint64(fs.Bsize) < spareRoom
}

// Replaced says whether the data directory has been removed or swapped since the last call.
func (s *Server) Replaced() bool {
	before, _ := s.witness.Stat()
	witness, _ := os.Open(filepath.Join(s.data, "PG_VERSION"))
	now, _ := witness.Stat()
	_ = s.witness.Close()
	s.witness = witness
	return before != nil && !os.SameFile(before, now)
}

// command prepares a program that ends when the supervisor does.
func (s *Server) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := s.bin.Command(ctx, program, args...)
	cmd.Dir = s.dir // killAll knows the node's processes by it
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	cmd.SysProcAttr.Setsid = true
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.Env = slices.DeleteFunc(os.Environ(), pgbackrest.Redirects)
	// libpq looks for certificates under HOME, and fails if that is root's and closed to PostgreSQL's user.
	cmd.Env = append(cmd.Env, "LC_ALL=C", "HOME="+s.node.Dir)
	return cmd
}

func run(cmd *exec.Cmd) (string, error) {
	out, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", filepath.Base(cmd.Path), err, bytes.TrimSpace(out))
	}
	return string(out), nil
}
