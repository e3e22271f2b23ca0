// Package rotate gives a running cluster a new secret.
//
// The secret file is the only record of how far that has come. Each step waits until every member has the file, readies the stores for the
// next, and then writes that. So it can be interrupted anywhere, and no two members are ever more than one step apart.
package rotate

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"cleave/internal/base/config"
	"cleave/internal/base/crashpoint"
	"cleave/internal/base/secret"
	"cleave/internal/base/sleep"
	"cleave/internal/control"
	"cleave/internal/pg/auth"
	"cleave/internal/pg/literal"
	"cleave/internal/store"
)

const pollEvery = 200 * time.Millisecond

// Rotation is one run of the command.
type Rotation struct {
	Cluster *config.Cluster // watched
	Stores  *store.Set
	Control *control.Client
	Skip    []string // members that are not waited for
	Show    func(string)
}

// Run begins a rotation unless one is under way, and returns once the old secret opens nothing.
func (r Rotation) Run(ctx context.Context) error {
	if r.Cluster.SecretFile == "" {
		return errors.New("the secret is in the cluster file; move it to a private file of its own, and name that with secret_file")
	}
	for _, name := range r.Skip {
		if m, err := r.Cluster.Member("", name); err != nil {
			return err
		} else if m.Role == config.RoleControl {
			return fmt.Errorf("the control members take a new secret in turn, so all must run; start or replace %s first", name)
		}
	}
	if r.Cluster.HasOnlyStores() {
		if _, err := r.running(ctx); err != nil {
			return err
		}
	}
	lock, err := os.OpenFile(r.Cluster.SecretFile+".lock", os.O_CREATE|os.O_RDONLY|unix.O_NOFOLLOW, 0o644) // the file itself is replaced at each step
	if err != nil {
		return err
	}
	defer lock.Close()
	if errors.Is(unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		return errors.New("another rotation is running on this machine")
	}
	underWay, err := r.awaitMembers(ctx)
	for ring := r.Cluster.Secrets(); err == nil && (!underWay || len(ring.Accepted()) > 1); ring = r.Cluster.Secrets() {
		if err = r.step(ctx, ring); err == nil {
			crashpoint.Hit("rotate/step")
			_, err = r.awaitMembers(ctx)
		}
		underWay = true
	}
	if err != nil {
		return fmt.Errorf("%w; run the command again to go on", err)
	}
	return nil
}

func (r Rotation) step(ctx context.Context, ring secret.Ring) error {
	ready := r.readyStores
	if r.Cluster.HasOnlyStores() {
		ready = r.readyReleased
	}
	if err := ready(ctx, ring); err != nil {
		return err
	}
	return replace(r.Cluster.SecretFile, ring.Step(secret.New()).Text()+"\n")
}

func (r Rotation) readyStores(ctx context.Context, ring secret.Ring) error {
	first, err := r.Stores.First().AwaitBriefly(ctx)
	if err == nil {
		err = r.Stores.RequireWhole(first.State)
	}
	for _, s := range r.Stores.All() {
		if err == nil && len(ring.Accepted()) > 1 {
			err = r.until(ctx, "store "+s.Name, func() (string, error) { return "", r.ready(ctx, s, ring) })
		}
	}
	return err
}

// until repeats a try that fails, or that says what it is waiting for.
func (r Rotation) until(ctx context.Context, subject string, try func() (waiting string, _ error)) error {
	for {
		waiting, err := try()
		if err != nil {
			waiting = fmt.Sprintf("%s (%v)", subject, err)
		} else if waiting == "" {
			return nil
		}
		if r.Show("waiting for " + waiting); !sleep.For(ctx, pollEvery) {
			return fmt.Errorf("still waiting for %s", waiting)
		}
	}
}

// awaitMembers also says whether any had other secrets at first.
func (r Rotation) awaitMembers(ctx context.Context) (differed bool, _ error) {
	err := r.until(ctx, "the control members", func() (string, error) {
		text, err := os.ReadFile(r.Cluster.SecretFile)
		if ring, _ := secret.ParseRing(strings.TrimRight(string(text), "\r\n")); err != nil || ring != r.Cluster.Secrets() {
			return "the secret file to be read", err
		}
		running, err := r.running(ctx)
		var late []string
		for _, m := range r.Cluster.Latest().Members() {
			switch i := slices.IndexFunc(running, func(p control.Process) bool { return p.Name == m.Name }); {
			case slices.Contains(r.Skip, m.Name):
			case i < 0:
				late = append(late, m.Name+" (not running)")
			case running[i].Secrets != r.Cluster.Secrets().Fingerprint():
				late, differed = append(late, m.Name), differed || running[i].Secrets != ""
			}
		}
		if late == nil {
			return "", err
		}
		return fmt.Sprintf("%s; copy %s to their machines", strings.Join(late, ", "), r.Cluster.SecretFile), err
	})
	return differed, err
}

// ready has a store accept the next token too, or else only the token and the password in use.
func (r Rotation) ready(ctx context.Context, s *store.Store, ring secret.Ring) error {
	g, err := s.AwaitBriefly(ctx)
	if err != nil {
		return err
	}
	if ring.Next != "" { // a snapshot from before would not show it
		if err := setTokens(ctx, g, ring.InUse.Token(), new(ring.Next.Token()), ""); err != nil {
			return err
		}
		return r.outlast(ctx, g)
	}
	var alter string
	if !s.External {
		if alter, err = alterPassword(ring); err != nil {
			return err
		}
	}
	if err := r.outlast(ctx, g); err != nil { // a statement may have been made with the old token
		return err
	}
	return setTokens(ctx, g, ring.InUse.Token(), nil, alter)
}

func alterPassword(ring secret.Ring) (string, error) {
	verifier, err := auth.Verifier(ring.InUse.Password(), rand.Text())
	return fmt.Sprintf("ALTER ROLE %s PASSWORD %s", config.SystemUser, literal.Text(verifier)), err
}

// setTokens sends them by COPY, which no server logs.
func setTokens(ctx context.Context, g *store.Grant, token string, other *string, then string) error {
	return pgx.BeginFunc(ctx, g.Pool, func(tx pgx.Tx) error {
		_, err := tx.CopyFrom(ctx, pgx.Identifier{"cleave", "meta"}, []string{"format", "store", "token", "other_token", "first", "seeded"},
			pgx.CopyFromRows([][]any{{0, "", token, other, false, false}}))
		if err == nil {
			_, err = tx.Exec(ctx, `WITH given AS (DELETE FROM cleave.meta WHERE format = 0 RETURNING token, other_token)
				UPDATE cleave.meta SET (token, other_token) = (TABLE given) WHERE format > 0; `+then)
		}
		return err
	})
}

// outlast waits for the transactions that are open now.
func (r Rotation) outlast(ctx context.Context, g *store.Grant) error {
	var since time.Time
	err := g.Pool.QueryRow(ctx, `SELECT CURRENT_TIMESTAMP`).Scan(&since)
	for pids := []int{}; err == nil; {
		err = g.Pool.QueryRow(ctx, `SELECT ARRAY(SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend'
			AND xact_start < $1)`, since).Scan(&pids)
		if err != nil || len(pids) == 0 {
			break
		}
		r.Show(fmt.Sprintf("waiting for the open transactions of processes %v in store %s", pids, g.Store.Name))
		sleep.For(ctx, pollEvery)
	}
	return err
}

// replace keeps the file's owner and mode, by which the members read it.
func replace(path, text string) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	var old unix.Stat_t
	if err := unix.Stat(path, &old); err != nil {
		return err
	}
	next, err := renameio.NewPendingFile(path, renameio.WithExistingPermissions(), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer next.Cleanup() //nolint:errcheck // it only follows a failure
	_, err = next.WriteString(text)
	if err := errors.Join(err, next.Chown(int(old.Uid), int(old.Gid))); err != nil {
		return err
	}
	return next.CloseAtomicallyReplace()
}
