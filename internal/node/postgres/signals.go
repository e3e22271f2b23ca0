package postgres

import (
	"cmp"
	"context"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
	"cleave/internal/pg/sqlstate"
)

// turnEvery is how often the turnstile is looked at.
const turnEvery = timing.ReadEvery

// loudEnough returns the settings by which the heldLines reach the turnstile. They depart from the store's own only where they must.
func loudEnough(own map[string]string) map[string]string {
	unless := func(name, otherwise string, tooQuiet ...string) string {
		if value := strings.ToLower(own[name]); !slices.Contains(tooQuiet, value) {
			return cmp.Or(value, otherwise)
		}
		return otherwise
	}
	return map[string]string{
		"log_destination":       unless("log_destination", "stderr") + ",syslog",
		"log_min_messages":      unless("log_min_messages", "warning", "error", "log", "fatal", "panic"),
		"log_error_verbosity":   unless("log_error_verbosity", "default", "terse"),
		"syslog_split_messages": "on",
	}
}

// startHeld starts PostgreSQL behind a turnstile. The goroutine must last as long as PostgreSQL.
func startHeld(cmd *exec.Cmd) (*turnstile, error) {
	t, err := newTurnstile()
	if err != nil {
		return nil, err
	}
	cmd.Stdin, cmd.ExtraFiles = t.entry, append(cmd.ExtraFiles, t.exit)
	cmd.Env = append(cmd.Env, "LANGUAGE=C") // so that no lc_messages translates the heldLines
	if err = syslogToStdin(); err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.close()
	}
	return t, err
}

// releaseSignalled lets the backends go on whose wait for the standbys a signal has ended. Each logs its first line after its commit
// is on this disk. So by the turn that lets its second line in, a majority has that commit.
func (p *Process) releaseSignalled(t *turnstile) {
	defer t.close()
	for pause := turnEvery; sleep.ToBeat(p.exited, pause); pause = min(2*pause, turnEvery) {
		if !t.full() {
			continue
		}
		stopping := p.stopping.Load()
		err := p.awaitStandbys(p.exited)
		if err == nil {
			t.turn()
			pause = turnEvery / 500
		} else if stopping && sqlstate.Of(err) == sqlstate.CannotConnectNow {
			// The postmaster has told every backend to end, so none will answer a query that sees these commits.
			for t.empty(); sleep.For(p.exited, time.Millisecond); {
				t.empty()
			}
		}
	}
}

// awaitStandbys returns once a majority has all that a primary had flushed. It writes nothing, since a signal could hold that up too.
func (p *Process) awaitStandbys(ctx context.Context) error {
	var flushed *string
	for done := false; ; time.Sleep(time.Millisecond) {
		err := p.use(ctx, func(conn *pgx.Conn) error {
			return conn.QueryRow(ctx, `
				SELECT goal::text, goal IS NULL OR $2 <= (SELECT count(*) FROM pg_stat_get_wal_senders() WHERE sync_priority > 0 AND flush_lsn >= goal)
				FROM coalesce($1::text::pg_lsn, CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_flush_lsn() END) goal`,
				flushed, len(p.server.store.Nodes)/2).Scan(&flushed, &done)
		})
		if err != nil || done {
			return err
		}
	}
}
