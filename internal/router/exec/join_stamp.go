package exec

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"cleave/internal/cross/join"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// The functions of a holdQuery cost a small read more than its rows do, and a new backend many times more. So an optimistic read, or one that is
// a whole transaction, first compares a stamp: the versions of its tables' rows in the catalogs. If the query has passed under that
// stamp, it is left out. Under any other, the read starts over with it.

const stampSQL = `SELECT pg_catalog.concat(
	ARRAY(%s),
	pg_catalog.hash_array_extended(ARRAY(%s UNION ALL SELECT xmin FROM pg_catalog.pg_enum WHERE oid OPERATOR(pg_catalog.>) 0), 0))
	WHERE pg_catalog.pg_sequence_last_value('cleave.schema_clock') OPERATOR(pg_catalog.<=) %d AND %s`

// Each table has queries of its own. For a list of tables, the planner would scan a catalog of a few thousand rows.
const (
	classStampSQL = `SELECT (xmin, pg_catalog.pg_relation_filenode(oid)) FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) %s`
	partsStampSQL = `SELECT xmin FROM pg_catalog.pg_attribute WHERE attrelid OPERATOR(pg_catalog.=) %[1]s
		UNION ALL SELECT xmin FROM pg_catalog.pg_index WHERE indrelid OPERATOR(pg_catalog.=) %[1]s`
)

// stampRest follows a lock that has failed.
const stampRest = time.Second

type stampKey struct {
	store        int
	tables, role string
	snapshotted  bool
}

type stamp struct {
	lock, query wire.Query
	passed      atomic.Pointer[string]
	failed      atomic.Pointer[time.Time]
}

// stampIn returns nil if the statement has no use for one in a store.
func (a *across) stampIn(at int) *stamp {
	unusual := func(rel *catalog.Relation) bool {
		return rel.Kind != catalog.Table || rel.Children != nil || rel.RowSecurity
	}
	if !a.holdsAsItGoes && (!a.mayLoosen || a.snapshotted == nil) || a.x.Tx.ChangedSchema || a.plan.Stored != nil || slices.ContainsFunc(a.plan.Reads, unusual) {
		return nil
	}
	var tables []string
	for _, rel := range a.plan.Reads {
		if a.owner(rel) == at {
			tables = append(tables, rel.Qualified)
		}
	}
	if tables == nil {
		return nil
	}
	if a.plan.StampMemo.Load() == nil {
		a.plan.StampMemo.CompareAndSwap(nil, new(sync.Map))
	}
	stamps, key := a.plan.StampMemo.Load().(*sync.Map), stampKey{at, strings.Join(tables, ", "), a.x.Env.Role, a.snapshotted != nil}
	s, ok := stamps.Load(key)
	if !ok {
		s, _ = stamps.LoadOrStore(key, newStamp(key, tables, a.plan.Version))
	}
	return s.(*stamp)
}

func newStamp(key stampKey, tables []string, version int64) *stamp {
	s := &stamp{lock: wire.Query{SQL: "SELECT FROM " + key.tables + " WHERE false"}}
	if key.snapshotted { // which would be too old after a wait
		s.lock.SQL = "LOCK " + key.tables + " IN ACCESS SHARE MODE NOWAIT"
	}
	var classes, parts, rights []string
	for _, name := range tables {
		table := "pg_catalog.to_regclass(" + literal.Text(name) + ")::pg_catalog.oid"
		classes, parts = append(classes, fmt.Sprintf(classStampSQL, table)), append(parts, fmt.Sprintf(partsStampSQL, table))
		rights = append(rights, "pg_catalog.has_table_privilege("+table+", 'SELECT')") // or the lock would fail
	}
	s.query.SQL = fmt.Sprintf(stampSQL, strings.Join(classes, " UNION ALL "), strings.Join(parts, " UNION ALL "), version, strings.Join(rights, " AND "))
	return s
}

// execStamped is execHolding for a statement with a stamp.
func (a *across) execStamped(s *stamp, at int, queries []wire.Query) ([]wire.Result, error) {
	passed := s.passed.Load()
	if passed == nil {
		return a.renewStamp(s, at, queries)
	}
	var found wire.Result
	results, err := a.exec(at, append([]wire.Query{s.lock.To(wire.Ignore), s.query.To(&found)}, queries...))
	if len(found.Rows) > 0 && string(found.Rows[0][0]) == *passed {
		return results, err
	}
	if code := sqlstate.Of(err); !found.Completed() {
		if !strings.HasPrefix(code, "42") && !strings.HasPrefix(code, "3F") && (code != sqlstate.LockNotAvailable || a.snapshotted == nil) {
			return nil, err
		}
		s.failed.Store(new(time.Now()))
	}
	if s.passed.CompareAndSwap(passed, nil); err == nil && queries == nil { // nothing has been read under it
		return a.renewStamp(s, at, nil)
	}
	switch {
	case err == nil || a.snapshotted != nil || !a.participants[at].Begun():
		return nil, errOutdated
	case sqlstate.Of(err) == sqlstate.InsufficientPrivilege || a.marked && join.MayBeNeedless(err):
		return nil, err
	}
	return nil, errFailedByOldPlan()
}

// renewStamp is execHolding, and keeps the stamp that it has passed under.
func (a *across) renewStamp(s *stamp, at int, queries []wire.Query) ([]wire.Result, error) {
	var found wire.Result
	results, err := a.execHolding(at, []wire.Query{s.query.To(&found)}, queries)
	if err != nil {
		return nil, err
	}
	if failed := s.failed.Load(); len(found.Rows) > 0 && (failed == nil || time.Since(*failed) > stampRest) {
		s.passed.Store(new(string(found.Rows[0][0])))
	}
	return results, nil
}
