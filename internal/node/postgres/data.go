package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/config"
	"cleave/internal/base/crashpoint"
	"cleave/internal/node/wal"
)

// Contents describes a data directory. The zero Contents is an empty one.
type Contents struct {
	System  uint64
	End     wal.Position
	Gap     bool // whole records follow End
	Ahead   bool // so may the changes in its tables
	Spared  bool // it is empty because of a rebuild that Spare allowed
	Resting bool // it is a primary's, after a clean shutdown
}

// control is the output of pg_controldata, by label.
type control map[string]string

func (c control) resting() bool { return c["Database cluster state"] == "shut down" }

// mayHaveChangesAfter is always true of a primary's, which notes no bound.
func (c control) mayHaveChangesAfter(end wal.LSN) bool {
	bound, err := wal.ParseLSN(c["Minimum recovery ending location"])
	return err != nil || bound == 0 || bound > end
}

func labelled(text string) map[string]string {
	values := map[string]string{}
	for line := range strings.Lines(text) {
		label, value, _ := strings.Cut(line, ":")
		values[label] = strings.TrimSpace(value)
	}
	return values
}

func (s *Server) control(ctx context.Context) (control, error) {
	out, err := run(s.command(ctx, "pg_controldata", s.data))
	if err == nil && strings.Contains(strings.ToLower(out), "warning") {
		err = errors.New("its control file does not check out")
	}
	if err != nil {
		return nil, fmt.Errorf("the programs in %s cannot read %s; use the PostgreSQL version that made it, or remove it to have it cloned: %w", s.bin, s.data, err)
	}
	return labelled(out), nil
}

// Inspect reads the data directory of a stopped server.
func (s *Server) Inspect(ctx context.Context) (Contents, error) {
	if files, err := os.ReadDir(s.data); errors.Is(err, os.ErrNotExist) || err == nil && len(files) == 0 {
		note, _ := os.ReadFile(s.path("spared"))
		system, err := strconv.ParseUint(string(note), 10, 64)
		return Contents{System: system, Spared: err == nil}, nil
	}
	c, err := s.control(ctx)
	if err != nil {
		return Contents{}, err
	}
	if size := c["Bytes per WAL segment"]; size != strconv.Itoa(wal.SegmentSize) {
		return Contents{}, fmt.Errorf("%s has log segments of %s bytes, so this cleave did not make it; move it away to have the node cloned", s.data, size)
	}
	redo, checkpoint, err := s.recoveryStart(c)
	if err != nil {
		return Contents{}, err
	}
	system, err := strconv.ParseUint(c["Database system identifier"], 10, 64)
	if err != nil {
		return Contents{}, err
	}
	end, gap, err := s.logEnd(redo + 1)
	if err == nil && end.LSN <= checkpoint {
		err = fmt.Errorf("%w: it ends at %v, before its checkpoint at %v", wal.ErrDamaged, end, checkpoint)
	}
	return Contents{System: system, End: end, Gap: gap, Ahead: gap && c.mayHaveChangesAfter(end.LSN), Resting: c.resting()}, err
}

func (s *Server) logEnd(known wal.LSN) (end wal.Position, gap bool, err error) {
	if end, err = s.log.End(known); err == nil {
		gap, err = s.log.ResumesAfter(end)
	}
	return end, gap, err
}

// recoveryStart returns the checkpoint from which PostgreSQL would recover, and where in the log that begins.
func (s *Server) recoveryStart(c control) (redo, checkpoint wal.LSN, err error) {
	from, at := c["Latest checkpoint's REDO location"], c["Latest checkpoint location"]
	if text, err := os.ReadFile(filepath.Join(s.data, "backup_label")); err == nil {
		label := labelled(string(text))
		from, at = label["START WAL LOCATION"], label["CHECKPOINT LOCATION"]
	}
	if redo, err = wal.ParseLSN(from); err == nil {
		checkpoint, err = wal.ParseLSN(at)
	}
	return redo, checkpoint, err
}

// Founding says whether the data was created here and has not yet been replicated, so that it is the only copy by right.
func (s *Server) Founding() bool { return exists(s.path("founding")) }

// Founded notes that the data has been replicated.
func (s *Server) Founded() error { return os.RemoveAll(s.path("founding")) }

// Spare notes that the store can do without this copy of its data, until a rewind or a clone has replaced it.
func (s *Server) Spare(system uint64) error {
	if err := writeFile(s.path("spared"), strconv.FormatUint(system, 10)); err != nil {
		return err
	}
	return syncPath(s.path("spared"))
}

// Init creates a new, empty database.
func (s *Server) Init(ctx context.Context) error {
	return s.build(func(dir string) error {
		if err := errors.Join(writeFile(s.path("founding"), ""), writeFile(s.path("password"), s.cluster.Secrets().InUse.Password())); err != nil {
			return err
		}
		defer os.Remove(s.path("password"))
		_, err := run(s.command(ctx, "initdb", append(textOptions(s.store.Text), "-D", dir, "-U", config.SystemUser, "-A", "scram-sha-256",
			"--pwfile", s.path("password"), "--data-checksums", "--no-sync", "--wal-segsize", strconv.Itoa(wal.SegmentSize>>20))...))
		if err != nil || s.cluster.Database == "postgres" {
			return err
		}
		return s.single(ctx, dir, "CREATE DATABASE "+pgx.Identifier{s.cluster.Database}.Sanitize()+" STRATEGY file_copy\n")
	})
}

func textOptions(t config.Text) []string {
	locale := cmp.Or(t.Locale, "C.UTF-8")
	options := []string{"--encoding", cmp.Or(t.Encoding, "UTF8"), "--locale", locale, "--lc-ctype", cmp.Or(t.CType, locale)}
	if t.ICULocale != "" {
		options = append(options, "--locale-provider", "icu", "--icu-locale", t.ICULocale)
	}
	if t.ICURules != "" {
		options = append(options, "--icu-rules", t.ICURules)
	}
	if t.BuiltinLocale != "" {
		options = append(options, "--locale-provider", "builtin", "--builtin-locale", t.BuiltinLocale)
	}
	return options
}

// single runs the server without connections. It keeps the whole log, which pg_rewind reads.
func (s *Server) single(ctx context.Context, dir, sql string) error {
	return s.singleIn(ctx, dir, "template1", sql)
}

func (s *Server) singleIn(ctx context.Context, dir, database, sql string, settings ...string) error {
	tracking := cmp.Or(s.store.Settings["track_commit_timestamp"], "off") // a start without it deletes the times
	args := []string{"--single", "-F", "-D", dir}
	if tracking != "off" {
		args = append(args, "-c", "track_commit_timestamp="+tracking)
	}
	for _, setting := range append(settings, "exit_on_error=on", "wal_keep_size=1TB", "max_prepared_transactions="+s.configured()["max_prepared_transactions"]) {
		args = append(args, "-c", setting)
	}
	cmd := s.command(ctx, "postgres", append(args, database)...)
	cmd.Stdin = strings.NewReader(sql)
	_, err := run(cmd)
	return err
}

// Discard removes the data.
func (s *Server) Discard() error {
	trash := s.path("discarded")
	if err := os.RemoveAll(trash); err != nil {
		return err
	}
	if err := os.Rename(s.data, trash); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return errors.Join(syncPath(s.dir), os.RemoveAll(trash))
}

// Clone copies the primary's data. Any old data stays until the copy is whole.
func (s *Server) Clone(ctx context.Context, from *Upstream) error {
	tablespaces, err := from.tablespaces(ctx)
	err = errors.Join(err, s.writePassFile(s.path("pgpass"), from))
	options := []string{"-d", s.copyConninfo(from), "--slot", from.slot, "--no-password", "--checkpoint=fast", "--no-sync", "--no-manifest"}
	for _, t := range tablespaces {
		if err = errors.Join(err, os.RemoveAll(t.staging())); !exists(s.data) {
			err = errors.Join(err, t.empty()) // the disk may not hold both
		}
		options = append(options, t.option())
	}
	if err != nil {
		return err
	}
	return s.build(func(dir string) error {
		_, err := run(s.command(ctx, "pg_basebackup", append(options, "-D", dir)...))
		return err
	}, tablespaces...)
}

// Rewind undoes what the primary does not have. If it fails or is interrupted, the node is left empty, so call Spare first.
func (s *Server) Rewind(ctx context.Context, from *Upstream) error {
	// Until its first checkpoint, a primary's control file names the old timeline, and pg_rewind believes it.
	if err := execOnPrimary(ctx, s.cluster, from.addr, from.Term, `CHECKPOINT`); err != nil {
		return err
	}
	if err := s.writePassFile(s.path("pgpass"), from); err != nil {
		return err
	}
	return s.build(func(dir string) error {
		if err := os.Rename(s.data, dir); err != nil {
			return err
		}
		if err := errors.Join(syncPath(s.dir), os.RemoveAll(filepath.Join(dir, "standby.signal"))); err != nil {
			return err
		}
		// pg_rewind sees only what has been replayed. PostgreSQL would not start beside slots that its settings do not allow.
		if err := s.singleIn(ctx, dir, "template1", "", "wal_level=logical", "max_replication_slots=10000"); err != nil {
			return err
		}
		crashpoint.Hit("rejoin/rewind")
		_, err := run(s.command(ctx, "pg_rewind", "-D", dir, "--source-server", s.copyConninfo(from), "--no-sync"))
		return err
	})
}

// copyConninfo does not give the node's name, or the primary would count the copy's stream towards its quorum.
func (s *Server) copyConninfo(from *Upstream) string {
	return from.conninfo(s.path("pgpass"), "copy for "+s.node.Name)
}

// build has fill make a data directory, and puts it in place once it is on disk. So the data is always whole.
func (s *Server) build(fill func(dir string) error, cloned ...tablespace) error {
	dir := s.path("building")
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	defer s.Replaced()
	if err := fill(dir); err != nil {
		return err
	}
	if err := syncTree(dir); err != nil {
		return err
	}
	if err := s.Discard(); err != nil {
		return err
	}
	for _, t := range cloned {
		if err := t.adopt(dir); err != nil {
			return err
		}
	}
	if err := os.Rename(dir, s.data); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(s.path("spared")), syncPath(s.dir))
}
