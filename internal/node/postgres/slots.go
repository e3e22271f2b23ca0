package postgres

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/sleep"
	"cleave/internal/pg/pgbin"
	"cleave/internal/pg/sqlstate"
)

// A logical slot is not in the log, so a standby lacks it. But a slot can be copied and moved forward. So each node keeps one, the keeper,
// that stays behind all the others, and a new primary makes those from it. See cleave.keep_slots.
//
// The primary notes its slots' positions in a table, and with them a floor that none is below. No keeper passes a floor until that is
// replicated. So whichever standby is promoted has the log that they need, and the primary's keeper has kept the catalogs' old rows.
// A standby gets its keeper as a copy of the primary's files, which PostgreSQL reads only when it starts.

const (
	keeper      = "cleave_keeper"
	keeperState = "pg_replslot/" + keeper + "/state"
	fromKeeper  = ` FROM pg_replication_slots WHERE slot_name = '` + keeper + `' AND wal_status <> 'lost'`

	noteEvery    = time.Second
	advanceEvery = 10 * time.Second // each time it decodes up to half a minute's log again
	// trail is how many turns the primary's keeper stays behind the floor. From version 16 a standby loses its own if that is overtaken.
	trail = 6
)

// tendSlots repeats a step on a connection to the application's database, unless the log is not for decoding.
func (p *Process) tendSlots(ctx context.Context, step func(*pgx.Conn) error) {
	var conn *pgx.Conn
	for logged := time.Now(); ctx.Err() == nil; sleep.ToBeat(ctx, noteEvery) {
		var err error
		if conn == nil {
			if conn, err = connectTo(ctx, p.cluster, p.addr, p.cluster.Database); err != nil {
				continue
			}
		}
		var level string
		var plain bool // as after a release, when nothing would move the keeper on
		if err = conn.QueryRow(ctx, `SELECT current_setting('wal_level'), to_regnamespace('cleave') IS NULL`).Scan(&level, &plain); err == nil && level != "logical" {
			break
		} else if err == nil && plain {
			p.lacksKeeper.Store(false)
			p.keepsSlots.Store(false)
			_, err = conn.Exec(ctx, `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1`, keeper)
		} else if err == nil {
			err = step(conn)
		}
		if err != nil { // a temporary slot may be left
			_, conn = conn.Close(ctx), nil
		}
		if err != nil && ctx.Err() == nil && time.Since(logged) > time.Minute {
			logged = time.Now()
			slog.Warn("cannot ready the logical slots for a failover", "error", err)
		}
	}
	if conn != nil {
		_ = conn.Close(ctx)
	}
}

// cleave.keep_slots makes a missing keeper as a copy of the slot that is furthest behind. So a new one is needed only if there is none.
const (
	dropLostSQL   = `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '` + keeper + `' AND wal_status = 'lost'`
	makeKeeperSQL = `SELECT pg_create_logical_replication_slot('` + keeper + `', 'pgoutput')
		WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database() AND wal_status <> 'lost')`
)

const floorSQL = `SELECT confirmed::text FROM cleave.slots WHERE name = '` + keeper + `'`

// leadSlots runs on a primary until that ends.
func (p *Process) leadSlots() {
	var floors []string
	var advanced time.Time
	p.tendSlots(p.exited, func(conn *pgx.Conn) error {
		for _, sql := range []string{dropLostSQL, makeKeeperSQL, `SELECT cleave.keep_slots()`} {
			if _, err := conn.Exec(p.exited, sql); err != nil {
				return err
			}
		}
		if time.Since(advanced) < advanceEvery {
			return nil
		}
		var floor string
		if err := conn.QueryRow(p.exited, floorSQL).Scan(&floor); err != nil {
			return err
		}
		if advanced, floors = time.Now(), append(floors, floor); len(floors) <= trail {
			return nil
		}
		floor, floors = floors[0], floors[1:]
		return advanceKeeper(p.exited, conn, floor)
	})
}

// advanceKeeper goes in strides, since a standby cancels a long statement.
func advanceKeeper(ctx context.Context, conn *pgx.Conn, to string) (err error) {
	for behind := true; behind && err == nil; {
		err = conn.QueryRow(ctx, `SELECT coalesce(bool_or((pg_replication_slot_advance(slot_name, least($1::text::pg_lsn, confirmed_flush_lsn + (1 << 28)))).end_lsn < $1::pg_lsn), false)`+
			fromKeeper+` AND confirmed_flush_lsn <= $1::pg_lsn`, to).Scan(&behind)
	}
	return err
}

// FollowSlots runs on a standby until ctx ends.
func (p *Process) FollowSlots(ctx context.Context, upstream *Upstream) {
	var advanced time.Time
	p.tendSlots(ctx, func(conn *pgx.Conn) error {
		// From version 16 a client can make one here, whose name a promotion may need.
		_, err := conn.Exec(ctx, `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
			WHERE database = current_database() AND slot_name <> $1 AND NOT active AND pg_is_in_recovery()`, keeper)
		var start string
		if err == nil {
			err = conn.QueryRow(ctx, `SELECT coalesce(min(restart_lsn)::text, '')`+fromKeeper).Scan(&start)
		}
		if err != nil {
			return err
		}
		if start != "" && advanced.IsZero() {
			if err := p.server.copyLogSince(ctx, upstream, start); err != nil {
				return err
			}
		}
		p.lacksKeeper.Store(start == "")
		if p.keepsSlots.Store(start != ""); start == "" || time.Since(advanced) < advanceEvery {
			return nil
		}
		var floor string
		if advanced, err = time.Now(), conn.QueryRow(ctx, floorSQL).Scan(&floor); err == nil {
			err = advanceKeeper(ctx, conn, floor)
		}
		if sqlstate.Of(err) == sqlstate.UndefinedFile {
			_, err = conn.Exec(ctx, `SELECT pg_drop_replication_slot($1)`, keeper)
		}
		return err
	})
}

// isLogicalSlot looks for a database's OID in a slot's file, after its header and its name.
func (s *Server) isLogicalSlot(name string) bool {
	const database = 16 + 64
	state, _ := os.ReadFile(filepath.Join(s.data, "pg_replslot", name, "state"))
	return len(state) >= database+4 && [4]byte(state[database:]) != [4]byte{}
}

// KeepsSlots says whether this standby could make the logical slots if it were promoted.
func (p *Process) KeepsSlots() bool { return p.keepsSlots.Load() }

// LacksKeeper says whether it must first be restarted.
func (p *Process) LacksKeeper() bool { return p.lacksKeeper.Load() }

// copyKeeper readies a stopped server's keeper.
func (s *Server) copyKeeper(ctx context.Context, from *Upstream) error {
	state := filepath.Join(s.data, keeperState)
	if offered := from != nil && from.hasKeeper; !offered && !exists(state) {
		return nil
	}
	level, err := run(s.command(ctx, "postgres", append([]string{"-C", "wal_level"}, s.arguments(nil)...)...))
	if err == nil && !strings.HasSuffix(level, "logical\n") { // it would not start
		return os.RemoveAll(filepath.Dir(state))
	} else if err != nil || from == nil || !from.hasKeeper {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, advanceEvery)
	defer cancel()
	conn, err := connect(ctx, s.cluster, from.addr)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for copied := ""; ; { // until the slot has stood still, and so has kept the files that it needs
		var now []byte
		if err := conn.QueryRow(ctx, `SELECT pg_read_binary_file($1)`, keeperState).Scan(&now); err != nil {
			return err
		}
		if string(now) == copied {
			return s.installKeeper(copied)
		}
		copied = string(now)
		err := s.copyMissing(ctx, conn, `SELECT dir || '/' || name FROM unnest('{pg_logical/snapshots,pg_logical/mappings}'::text[]) dir, pg_ls_dir(dir) name WHERE name !~ 'tmp$'`)
		if err != nil {
			return err
		}
	}
}

// installKeeper goes by a name that PostgreSQL removes when it starts, since it would not start with half a slot.
func (s *Server) installKeeper(state string) error {
	dir := filepath.Dir(filepath.Join(s.data, keeperState))
	draft := dir + ".tmp"
	err := errors.Join(os.RemoveAll(draft), os.RemoveAll(dir+"_old.tmp"), os.Mkdir(draft, 0o700), pgbin.Own(draft), writeFile(filepath.Join(draft, "state"), state), syncTree(draft))
	if err == nil && exists(dir) {
		err = os.Rename(dir, dir+"_old.tmp")
	}
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, dir), syncPath(filepath.Dir(dir)))
}

// copyLogSince fetches the old segments that a keeper needs and a standby has removed, or never had.
func (s *Server) copyLogSince(ctx context.Context, from *Upstream, start string) error {
	own, _ := filepath.Glob(filepath.Join(string(s.log), strings.Repeat("[0-9A-F]", 24)))
	conn, err := connect(ctx, s.cluster, from.addr)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return s.copyMissing(ctx, conn, `SELECT 'pg_wal/' || name FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}$'
		AND right(name, 16) >= right(pg_walfile_name($1::text::pg_lsn), 16) COLLATE "C"
		AND right(name, 16) < (SELECT min(right(path, 16) COLLATE "C") FROM unnest($2::text[]) path) ORDER BY right(name, 16) COLLATE "C" DESC`, start, own)
}

// copyMissing fetches those of the files that a query names, in the data directory, which this node lacks and the other still has.
func (s *Server) copyMissing(ctx context.Context, from *pgx.Conn, query string, args ...any) error {
	rows, _ := from.Query(ctx, query, args...)
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, name := range names {
		path := filepath.Join(s.data, name)
		if err != nil || exists(path) {
			continue
		}
		var content []byte
		if err = from.QueryRow(ctx, `SELECT pg_read_binary_file($1, 0, 1e9::bigint, true)`, name).Scan(&content); content == nil {
			continue
		}
		draft := filepath.Join(s.data, "pgsql_tmp.fetched") // which copies of the directory leave out
		if err = errors.Join(writeFile(draft, string(content)), syncPath(draft)); err == nil {
			err = errors.Join(os.Rename(draft, path), syncPath(filepath.Dir(path)))
		}
	}
	return err
}

// StopInTurn calls stop if all the other standbys have been streaming for a while, so that commits go on, and says whether it has.
func (s *Server) StopInTurn(ctx context.Context, u *Upstream, stop func()) bool {
	ctx, cancel := context.WithTimeout(ctx, stallLimit)
	defer cancel()
	conn, err := connect(ctx, u.cluster, u.addr)
	if err != nil {
		return false
	}
	defer conn.Close(ctx)
	var may bool
	err = conn.QueryRow(ctx, `SELECT CASE WHEN EXISTS (SELECT`+fromKeeper+`) AND pg_try_advisory_lock(hashtextextended('cleave restart', 0))
		THEN (SELECT count(*) = $1 FROM pg_stat_replication WHERE sync_state = 'quorum' AND state = 'streaming' AND backend_start < now() - $2::interval
			AND flush_lsn > pg_current_wal_flush_lsn() - (1 << 24) AND coalesce(flush_lag < $2, true)) ELSE false END`, len(s.store.Nodes)-1, openLimit).Scan(&may)
	if err != nil || !may {
		return false
	}
	stop()
	_, _ = conn.Exec(ctx, `SELECT pg_terminate_backend(active_pid, 1000) FROM pg_replication_slots WHERE slot_name = $1`, u.slot) // or it ends by itself
	return true
}
