package analyze

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// others is what a statement asks about other sessions. Only the first store has their advisory locks and their process ids.
type others struct {
	locks, keys bool // it reads pg_locks, and names the columns that tell which advisory lock a row is
	activity    bool // it reads pg_stat_activity, or pg_locks in a query whose columns are not known
	beyondSelf  bool // a query of pg_stat_activity can find another session than its own
}

const activityView = "pg_stat_activity"

// noteStatements takes a function's statements, or the client's own.
func (o *others) noteStatements(trees ...*pg.Node) {
	for _, tree := range trees {
		o.beyondSelf = o.beyondSelf || o.activity && slices.ContainsFunc(processQueries(tree), processQuery.findsOthers)
	}
}

func (o *others) noteRelation(s scope, r *catalog.Relation) {
	o.locks = o.locks || r.Name == "pg_locks"
	o.activity = o.activity || r.Name == activityView || r.Name == "pg_locks" && s.stored
}

func (o *others) noteCall(function string) {
	o.locks = o.locks || function == "pg_lock_status"
	o.activity = o.activity || function == "pg_lock_status" || function == "pg_stat_get_activity"
}

func (o *others) noteColumn(name string) { o.keys = o.keys || name == "objid" || name == "classid" }

// judgeOthers keeps such a statement out of the other stores, unless the first evaluates it in any case.
func (a *analysis) judgeOthers(tree *pg.Node) {
	p, o := a.plan, a.others
	if p.Kind == DDL || len(p.Reads)+len(p.Writes)+len(p.Locks)+len(p.Sequences) == 0 {
		return
	}
	asks := o.locks && o.keys || o.beyondSelf
	if !p.BackendPID { // or else it may be looking for itself, and notePIDs judges what it does with the ids
		if (p.SystemCatalog || p.Private) && seesPIDs(tree) {
			p.SystemCatalog, p.State.ReadsCatalog, asks = true, true, true
		}
		asks = asks || o.activity || a.seesPIDs
	}
	if asks && !p.QueriesCatalog() {
		a.needsFirstStore("the list of sessions or of their locks")
	}
}

// QueriesCatalog says whether a statement is a plain query that must see the first store's catalog. One that joins a table by tableoid must not.
func (p *Plan) QueriesCatalog() bool {
	return p.State.ReadsCatalog && !p.State.ListsCursors && p.Kind == Select && !p.MayWrite && !p.State.TableOID && len(p.Locks)+len(p.Sequences) == 0
}
