package batch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// A write whose triggers must fire, or that has policies, cannot be folded or copied with others. Its rows are written in the members'
// order, under its client's time and the settings that those read. The connection has the client's role and other settings.
//
// What follows an update must draw its ids in the order of the row. Where the batch has rows to lock, it runs under those locks. In any other store it runs
// before the batch's turn, and after that of the batches ahead.

// firedTables returns the tables whose updates a commit fires triggers for. Only those who agree on them share a batch.
func (c *call) firedTables() (tables []string) {
	for _, spec := range c.specs {
		if spec.Update != nil && spec.Firing() != nil {
			tables = append(tables, spec.Name())
		}
	}
	return sorted(tables)
}

// acts says whether a commit needs a batch with its own origin.
func (c *call) acts() bool {
	for _, spec := range c.specs {
		if spec.Firing() != nil {
			return true
		}
	}
	return false
}

// firingAhead returns the batches whose triggers must draw before this one's. The queue's goroutine calls it.
func (r *run) firingAhead() (ahead []*run) {
	for _, m := range r.all {
		for i := 0; m.Fires != nil && i < len(m.Rows); i++ {
			r.firesUnder[m.Rows[i]] = true
		}
	}
	for _, other := range r.runs {
		for row := range r.firesUnder {
			if other.firesUnder[row] {
				ahead = append(ahead, other)
				break
			}
		}
	}
	return ahead
}

// firedIn returns what is closed once the batch's triggers have drawn in a store.
func (r *run) firedIn(at *store.Store) chan struct{} {
	done, _ := r.fired.LoadOrStore(at, make(chan struct{}))
	return done.(chan struct{}) //nolint:forcetypeassert // the map holds nothing else
}

// openLogs adds the statements that lock the tables which triggers insert into, and refuses the members whose functions have changed.
func (sh *share) openLogs() {
	var calling []*shape.Spec
	var names []string
	sh.server = sh.conn.Primary.Run()
	for _, m := range sh.members {
		for _, spec := range m.specs {
			f := spec.Firing()
			if f == nil || spec.Store != sh.at.Name {
				continue
			}
			if sh.replans = sh.replans || !f.Quiet; f.Calls != nil && !slices.Contains(calling, spec) {
				calling = append(calling, spec)
			}
			for _, log := range f.Logs {
				if !slices.Contains(sh.logs, log) {
					sh.logs, names = append(sh.logs, log), append(names, log.Table)
				}
			}
		}
	}
	if names != nil {
		sh.add(wire.Text(`SELECT cleave.lock_logs($1, $2)`, sh.Token(), literal.Array(sorted(names))), nil)
	}
	if calling != nil {
		sh.add(wire.Text(requirePlanned, strconv.FormatInt(sh.picture.Catalog.Schema, 10)), func(wire.Result) { sh.checkCode(calling) })
	}
}

func (sh *share) checkCode(specs []*shape.Spec) {
	changed := slices.DeleteFunc(specs, func(spec *shape.Spec) bool {
		return shape.CodeDigest(sh.picture.Catalog, spec.Firing().Calls) == spec.Firing().Code
	})
	for _, m := range sh.members {
		if m.uses(func(spec *shape.Spec) bool { return slices.Contains(changed, spec) }) {
			m.refuse("A function that its triggers or policies call has changed.")
		}
	}
}

const requirePlanned = `SELECT cleave.fail('` + sqlstate.StaleEpoch + `', 'this process does not yet know the schema', '') WHERE NOT cleave.is_as_planned($1)`

// acting is what a share's transaction has been given for the sake of triggers and policies.
type acting struct {
	spots        map[string]spot // by row
	spotSettings int             // how many those take

	given   map[string]string // settings
	fires   bool              // it is no replica's
	replans bool              // it will be none, at some time
	logs    []shape.Target
	server  int64 // the run of the one that has its locks
}

// fireEarly follows a share's copies, and adds the inserts that need not wait for the batch's turn.
func (sh *share) fireEarly() error {
	sh.eachFired(func(m *member, row *Insert, f *shape.Firing) {
		if f.Quiet {
			sh.fireRow(m, row)
		}
	})
	draws := false
	sh.eachFired(func(m *member, row *Insert, f *shape.Firing) {
		if !f.Quiet && !sh.waitsForTurn(row) {
			sh.fireRow(m, row)
			draws = draws || row.Follows > 0 && f.Draws != nil
		}
	})
	sh.actAsBatch()
	if sh.fires && slices.ContainsFunc(sh.folds, func(f *fold) bool { return f.specs[0].Firing() == nil }) {
		sh.add(wire.Text(`SELECT cleave.hold_fire($1)`, sh.Token()), nil)
		sh.fires = false
	}
	if !draws {
		return nil
	}
	for _, earlier := range sh.ahead {
		select {
		case <-earlier.firedIn(sh.at):
		case <-earlier.ended:
		}
	}
	defer close(sh.firedIn(sh.at))
	_, err := sh.send()
	return err
}

func (sh *share) waitsForTurn(row *Insert) bool { return row.Follows > 0 && len(sh.folds) > 0 }

func (sh *share) eachFired(visit func(*member, *Insert, *shape.Firing)) {
	for _, m := range sh.members {
		for i, row := range m.Deferred.Inserts {
			if spec := m.specs[row.Spec]; spec.OnInsert != nil && spec.Store == sh.at.Name {
				visit(m, &m.Deferred.Inserts[i], spec.OnInsert)
			}
		}
	}
}

func (sh *share) fireRow(m *member, row *Insert) {
	spec := m.specs[row.Spec]
	sql, known := foldTexts.Get(string(row.Spec[:]))
	if !known {
		sql = RowSQL(spec)
		foldTexts.Add(string(row.Spec[:]), sql)
	}
	if at := spec.OnInsert.Time; at >= 0 && sh.give("time", string(row.Inputs[at])) {
		sh.add(wire.Query{SQL: `SELECT cleave.set_step_time($1)`, Params: row.Inputs[at : at+1], ParamFormats: binaryFormat}, nil)
	}
	sh.fire(m, spec.OnInsert, row.Inputs, wire.Query{SQL: sql, Params: row.Values, ParamFormats: binaryFormat}, nil)
}

// RowSQL returns the statement that stores one row of an insert that has a Firing, or that applies an amendment. The latter fails if it misses its row.
func RowSQL(spec *shape.Spec) string {
	var params, pairs []string
	named := len(spec.OnInsert.Named)
	for i, column := range spec.Columns {
		equals := " = "
		if params = append(params, "$"+strconv.Itoa(i+1)); i >= named {
			equals = " OPERATOR(pg_catalog.=) "
		}
		pairs = append(pairs, column+equals+params[i])
	}
	if named > 0 {
		return fmt.Sprintf(`WITH done AS (UPDATE %s SET %s WHERE %s RETURNING true)
			SELECT cleave.fail('P0002', 'an update has missed its row', '') WHERE NOT EXISTS (TABLE done)`, spec.Table, strings.Join(pairs[:named], ", "), strings.Join(pairs[named:], " AND "))
	}
	return fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES (%s)", spec.Table, strings.Join(spec.Columns, ", "), strings.Join(params, ", "))
}

// fire adds one of a member's statements, with what it must be given.
func (sh *share) fire(m *member, f *shape.Firing, inputs [][]byte, q wire.Query, take func(wire.Result)) {
	if !sh.fires && !f.Quiet {
		sh.fires = true
		sh.add(wire.Text(`SELECT cleave.let_triggers_fire($1)`, sh.Token()), nil)
	}
	for name, input := range f.Settings {
		if inputs[input] != nil && sh.give(name, string(inputs[input])) {
			sh.add(wire.Text(`SELECT pg_catalog.set_config($1, $2, true)`, name, sh.given[name]), nil)
		}
	}
	if take != nil { // an update sets the time itself
		delete(sh.given, "time")
	}
	sh.add(q, take)
	sh.calls[len(sh.calls)-1].fail = func(e *pgconn.PgError) {
		if m.blame(e); m.fate == refused && MayBeTriggers(e) {
			sh.failedNote = f.FailureNote
		}
	}
}

// give notes a setting, and says whether the transaction lacks that value.
func (sh *share) give(name, value string) bool {
	if was, known := sh.given[name]; known && was == value {
		return false
	}
	if sh.given == nil {
		sh.given = map[string]string{}
	}
	sh.given[name] = value
	return true
}

func (sh *share) actAsBatch() {
	if sh.given != nil && sh.give("search_path", batchSettings["search_path"]) {
		sh.add(wire.Query{SQL: "SET LOCAL search_path = " + batchSettings["search_path"]}, nil)
	}
}

// MayBeTriggers says whether a write's error is any other than that of its table's own checks and keys, as in a sell-out.
func MayBeTriggers(err error) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (e.Where != "" || e.ConstraintName == "")
}

// NoteFailure has a store tell every router's rehearsals that a table's triggers have failed. It takes their FailureNote, if any have.
func NoteFailure(at *store.Store, note string) {
	if g := at.Last(); note != "" && g.Valid() {
		ctx, cancel := context.WithTimeout(g.Context(), checkWait)
		defer cancel()
		if _, err := g.Pool.Exec(ctx, `SELECT cleave.disturb($1)`, [][]byte{[]byte(note)}); err != nil {
			slog.Debug("cannot note that a trigger has failed; its next failure will", "store", at.Name, "error", err)
		}
	}
}
