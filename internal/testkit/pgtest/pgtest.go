// Package pgtest starts real, single PostgreSQL servers for tests.
package pgtest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/base/secret"
	"cleave/internal/pg/pgbin"
)

// The superuser and database of every test server.
const (
	User     = "postgres"
	Password = "test-password"
	Database = "postgres"
)

// Server is a running PostgreSQL that ends with its test.
type Server struct {
	Addr string
	DSN  string
	Dir  string
}

// Start runs a new server. Each setting has the form name=value.
func Start(t testing.TB, settings ...string) *Server {
	t.Helper()
	return StartFrom(t, "", settings...)
}

// StartFrom is Start with the programs in binDir.
func StartFrom(t testing.TB, binDir string, settings ...string) *Server {
	t.Helper()
	return start(t, binDir, nil, settings)
}

// StartWithSegments is Start with log segments of the given size, in bytes.
func StartWithSegments(t testing.TB, size int, settings ...string) *Server {
	t.Helper()
	return start(t, "", []string{fmt.Sprintf("--wal-segsize=%d", size>>20)}, settings)
}

func start(t testing.TB, binDir string, initOptions, settings []string) *Server {
	t.Helper()
	bin, err := pgbin.Find(binDir)
	require.NoError(t, err)
	dir := Dir(t)
	passwordFile := filepath.Join(dir, "password")
	require.NoError(t, os.WriteFile(passwordFile, []byte(Password), 0o644))
	data := filepath.Join(dir, "data")
	out, err := bin.Command(t.Context(), "initdb", append(initOptions, "-D", data, "-U", User, "-A", "scram-sha-256",
		"--pwfile", passwordFile, "-E", "UTF8", "--locale=C", "--no-sync")...).CombinedOutput()
	require.NoError(t, err, "%s", out)

	addr := FreeAddr(t)
	_, port, _ := net.SplitHostPort(addr)
	args := []string{"-D", data, "-p", port, "-k", "", "-h", "127.0.0.1"}
	for _, s := range append([]string{"max_prepared_transactions=400", "max_connections=400"}, settings...) {
		args = append(args, "-c", s)
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	require.NoError(t, err)
	cmd := bin.Command(context.Background(), "postgres", args...)
	cmd.Stderr = log
	cmd.SysProcAttr.Pdeathsig = syscall.SIGQUIT
	require.NoError(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGQUIT)
		_ = cmd.Wait()
		_ = log.Close()
	})

	s := &Server{Addr: addr, Dir: dir, DSN: fmt.Sprintf("postgres://%s:%s@%s/%s?sslmode=disable", User, Password, addr, Database)}
	require.Eventually(t, func() bool {
		conn, err := pgx.Connect(t.Context(), s.DSN)
		return err == nil && conn.Close(t.Context()) == nil
	}, time.Minute, 20*time.Millisecond, "PostgreSQL did not start")
	return s
}

// Lacks skips a test that cannot run on this machine. In CI, which installs what the tests need, it fails it.
func Lacks(t testing.TB, what string) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatal(what)
	}
	t.Skip(what)
}

// NewerBin returns the programs of a newer PostgreSQL than the default, and skips the test if there are none.
func NewerBin(t testing.TB) string {
	t.Helper()
	dir := os.Getenv("CLEAVE_NEWER_PG_BIN")
	if dir == "" {
		Lacks(t, "set CLEAVE_NEWER_PG_BIN to the programs of a newer PostgreSQL than the default")
	}
	return dir
}

// Cluster starts one server for each name and describes them as external stores.
func Cluster(t testing.TB, stores ...string) *config.Cluster {
	t.Helper()
	c := &config.Cluster{Version: config.Version, Database: Database, Secret: secret.New()}
	for _, name := range stores {
		c.Stores = append(c.Stores, config.Store{Name: name, External: Start(t).DSN})
	}
	return c
}

// Connect opens a connection that ends with the test.
func Connect(t testing.TB, dsn string) *pgx.Conn {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), dsn)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// InPublic returns a pool like one of cleave's own, which finds and makes tables in schema public.
func InPublic(t testing.TB, system *pgxpool.Pool) *pgxpool.Pool {
	t.Helper()
	like := system.Config()
	like.ConnConfig.RuntimeParams["search_path"] = "public"
	pool, err := pgxpool.NewWithConfig(context.Background(), like)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return pool
}

// Dir returns a temporary directory that PostgreSQL's user owns.
func Dir(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "cleave-test-") //nolint:usetesting // t.TempDir's parent is closed to other users
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	require.NoError(t, pgbin.Own(dir))
	return dir
}

// FreeAddr returns an unused loopback address, below the ports that the kernel gives to outgoing connections. An
// abstract socket claims it until the test ends, so that no other test takes it while its server is down.
func FreeAddr(t testing.TB) string {
	t.Helper()
	for range 1000 {
		addr := fmt.Sprintf("127.0.0.1:%d", 28100+rand.IntN(4600))
		claim, err := net.Listen("unix", "@cleave-test-"+addr)
		if err != nil {
			continue
		}
		t.Cleanup(func() { _ = claim.Close() })
		if l, err := net.Listen("tcp", addr); err == nil {
			require.NoError(t, l.Close())
			return addr
		}
	}
	t.Fatal("no free port")
	return ""
}
