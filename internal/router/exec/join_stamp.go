package exec

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"cleave/internal/cross/join"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// The functions of a holdQuery cost a small read more than its rows do, and a new backend many times more. So an optimistic read, or one that is
// a whole transaction, first compares a stamp: the versions of its tables' rows in the catalogs. If the query has passed under that
// stamp, it is left out. Under any other, the read starts over with it.

// A change to an enum invalidates no plan. The second column is the store's version of the schema, as the holdQuery would give it.
const (
	stampSQL = `SELECT pg_catalog.concat(cleave.%s(%s),
		pg_catalog.hash_array_extended(ARRAY(SELECT xmin FROM pg_catalog.pg_enum WHERE oid OPERATOR(pg_catalog.>) 0), 0))`
	versionSQL     = `, CASE WHEN ` + clockIsNoLater + ` THEN $1 ELSE %s END`
	clockIsNoLater = `pg_catalog.pg_sequence_last_value('cleave.schema_clock') OPERATOR(pg_catalog.<=) $1::pg_catalog.int8`
)

// stamps outlast plans, and so any schema change that leaves their tables alone.
var stamps, _ = lru.New[stampKey, *stamp](4096)

// stampRest follows a lock that has failed.
const stampRest = time.Second

type stampKey struct {
	store            *store.Store
	role             string
	snapshotted      bool
	tables, outlines string // the second is empty within one plan
}

type stamp struct {
	lock, check, renew string // the first only after a snapshot
	passed             atomic.Pointer[string]
	failed             atomic.Pointer[time.Time]
}

// stampIn returns nil if the statement has no use for one in a store.
func (a *across) stampIn(at int) *stamp {
	unusual := func(rel *catalog.Relation) bool {
		return rel.Kind != catalog.Table || rel.Children != nil || rel.RowSecurity
	}
	if !a.holdsAsItGoes && (!a.mayLoosen || a.snapshotted == nil) || a.x.Tx.ChangedSchema || a.plan.Stored != nil || slices.ContainsFunc(a.plan.Reads, unusual) {
		return nil
	}
	if a.plan.StampMemo.Load() == nil {
		a.plan.StampMemo.CompareAndSwap(nil, new(sync.Map))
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
	ofPlan := a.plan.StampMemo.Load().(*sync.Map)
	key := stampKey{store: a.participants[at].Store, role: a.x.Env.Role, snapshotted: a.snapshotted != nil, tables: strings.Join(tables, ", ")}
	if s, ok := ofPlan.Load(key); ok {
		return s.(*stamp)
	}
	whole := key
	list, modes, outlines, _ := a.held(at)
	whole.outlines = outlines
	s := newStamp(key, tables, literal.Text(list), literal.Text(modes))
	if earlier, found, _ := stamps.PeekOrAdd(whole, s); found {
		s = earlier
	}
	ofPlan.Store(key, s)
	return s
}

func newStamp(key stampKey, tables []string, list, modes string) *stamp {
	s := &stamp{renew: fmt.Sprintf(stampSQL+" WHERE "+clockIsNoLater, "stamp", list)}
	for _, name := range tables { // or the lock would fail
		s.renew += " AND pg_catalog.has_table_privilege(pg_catalog.to_regclass(" + literal.Text(name) + "), 'SELECT')"
	}
	if key.snapshotted { // which would be too old after a wait
		s.lock = "LOCK " + key.tables + " IN ACCESS SHARE MODE NOWAIT"
		s.check = fmt.Sprintf(stampSQL+versionSQL, "stamp", list, "cleave.hold_snapshot($2, "+list+")")
	} else {
		s.check = fmt.Sprintf(stampSQL+versionSQL+" WHERE NOT EXISTS (SELECT FROM %s WHERE false)", "planned_stamp", list, "cleave.hold_tables($2, "+list+", "+modes+")", key.tables)
	}
	return s
}

// execStamped is execHolding for a statement with a stamp.
func (a *across) execStamped(s *stamp, at int, queries []wire.Query) ([]wire.Result, error) {
	passed := s.passed.Load()
	if passed == nil {
		return a.renewStamp(s, at, queries)
	}
	var found wire.Result
	ahead := make([]wire.Query, 0, 2+len(queries))
	if s.lock != "" {
		ahead = append(ahead, wire.Query{SQL: s.lock}.To(wire.Ignore))
	}
	ahead = append(ahead, wire.Text(s.check, strconv.FormatInt(a.plan.Version, 10), a.x.Token()).To(&found))
	results, err := a.exec(at, append(ahead, queries...))
	if len(found.Rows) > 0 && string(found.Rows[0][0]) == *passed {
		return a.unlessOutdated(at, a.checkVersion(found.Rows[0][1]), results, err)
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
	results, err := a.execHolding(at, []wire.Query{wire.Text(s.renew, strconv.FormatInt(a.plan.Version, 10)).To(&found)}, queries)
	if err != nil {
		return nil, err
	}
	if failed := s.failed.Load(); len(found.Rows) > 0 && (failed == nil || time.Since(*failed) > stampRest) {
		s.passed.Store(new(string(found.Rows[0][0])))
	}
	return results, nil
}
