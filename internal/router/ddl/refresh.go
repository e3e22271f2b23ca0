package ddl

import (
	"cmp"
	"slices"
	"strconv"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

const refreshed = "REFRESH MATERIALIZED VIEW"

// restrictPath gives a refresh the search_path that it has from PostgreSQL 17, and returns the session's.
var restrictPath = wire.Query{SQL: `SELECT path, CASE WHEN pg_catalog.current_setting('server_version_num')::int OPERATOR(pg_catalog.>=) 170000
	THEN pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true) END FROM pg_catalog.current_setting('search_path') path`}

// RefreshesAcross says whether a statement is the REFRESH of a materialized view that reads another store than its own.
func (d *Runner) RefreshesAcross(r *state.Request) bool {
	if r.Kind != analyze.Other || len(r.Writes) != 1 || r.Writes[0].Kind != catalog.MaterializedView {
		return false
	}
	home := d.Tx.View.Place(r.Writes[0].Group).Store
	tree, err := r.Tree()
	return err == nil && tree.GetRefreshMatViewStmt() != nil &&
		slices.ContainsFunc(r.Reads, func(rel *catalog.Relation) bool { return d.Tx.View.Place(rel.Root.Group).Store != home })
}

// RefreshAcross runs it as an INSERT ... SELECT, while the view is a table for this transaction alone.
func (d *Runner) RefreshAcross(r *state.Request) (string, error) {
	tree, _ := r.Tree() // it has been parsed before
	refresh, view := tree.GetRefreshMatViewStmt(), r.Writes[0]
	home, err := d.Tx.Locate(view, true)
	if err != nil {
		return "", err
	}
	for _, cursor := range d.Cursors {
		if refresh.Concurrent && cursor.Source.Plan != nil && !cursor.Source.Hold &&
			slices.ContainsFunc(cursor.Source.Reads, func(rel *catalog.Relation) bool { return rel.OID == view.OID }) {
			return "", sqlstate.Errorf(sqlstate.ObjectInUse, "cannot %s %q because it is being used by active queries in this session", refreshed, view.Name)
		}
	}
	p := d.Tx.Participant(home)
	p.Writer, r.RanAt = true, p
	p.NoteWrite(view.Qualified)
	if refresh.SkipData {
		_, err := d.Tx.Exec(p, r.Query)
		return refreshed, err
	}
	if r.SessionState || r.Temp || r.HiddenListen {
		return "", unsupported.Refresh.Errorf("materialized view %s reads another store, and its query may change the session", view)
	}
	return refreshed, d.refill(p, view.Qualified, refresh.Concurrent)
}

func (d *Runner) refill(p *txn.Participant, view string, concurrent bool) error {
	gently := strconv.FormatBool(concurrent)
	var begun wire.Result
	queries := []wire.Query{
		{SQL: `REFRESH MATERIALIZED VIEW ` + view + ` WITH NO DATA`, Once: true},
		wire.Text(`SELECT cleave.begin_refill($1, $2, $3, current_user, $4), current_user, pg_catalog.current_setting('role')`, d.Token(), view, d.Login.User, gently).To(&begun),
	}
	if concurrent {
		queries = queries[1:]
	}
	_, err := d.Tx.Exec(p, queries...)
	if err != nil {
		return err
	}
	row := begun.Rows[0]
	owner, caller, role := string(row[0]), string(row[1]), string(row[2])
	if owner != caller {
		err = d.takeRole(owner)
	}
	if err == nil && concurrent {
		_, err = d.Tx.Exec(p, wire.Query{SQL: `DELETE FROM ` + view, Once: true})
	}
	if err == nil {
		err = d.insertQueryOf(p, view)
	}
	if err == nil && owner != caller {
		err = d.takeRole(role)
	}
	if err == nil {
		_, err = d.Tx.Exec(p, wire.Text(`SELECT cleave.end_refill($1, $2, $3, $4)`, d.Token(), view, d.Login.User, gently))
	}
	return err
}

func (d *Runner) takeRole(role string) error {
	setting := &state.Request{Simple: true}
	if err := d.Rewrite(setting, wire.Query{SQL: `SET LOCAL ROLE ` + literal.Text(role), Once: true}); err != nil {
		return err
	}
	_, err := d.settings.Set(setting, d.executor.RunInside)
	return err
}

func (d *Runner) insertQueryOf(p *txn.Participant, view string) error {
	results, err := d.Tx.Exec(p, restrictPath, wire.Text(`SELECT cleave.query_of($1)`, view))
	if err != nil {
		return err
	}
	filling := &state.Request{Simple: true}
	if err := d.Rewrite(filling, wire.Query{SQL: `INSERT INTO ` + view + ` ` + string(results[1].Rows[0][0]), Once: true}); err != nil {
		return err
	}
	if _, err := d.runDerived(filling); err != nil {
		return err
	}
	_, err = d.Tx.Exec(p, wire.Query{SQL: `SELECT pg_catalog.set_config('search_path', $1, true)`, Params: results[0].Rows[0][:1]})
	return err
}

// runDerived runs a statement that fills a relation.
func (d *Runner) runDerived(r *state.Request) (string, error) {
	err := cmp.Or(d.Replan(r), d.RefuseShadows(r))
	if err == nil {
		err = d.executor.TranslateOIDs(r)
	}
	switch {
	case err != nil:
		return "", err
	case d.RefreshesAcross(r):
		return d.RefreshAcross(r)
	}
	return d.executor.Run(r)
}
