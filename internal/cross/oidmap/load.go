package oidmap

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/base/sleep"
	"cleave/internal/store"
)

// Maps keeps a Map for each store but the first.
type Maps struct {
	life    context.Context
	first   *store.Store
	latest  store.ByStore[atomic.Pointer[loaded]]
	loading store.ByStore[sync.Mutex]

	mu           sync.Mutex
	firstNames   *listing
	firstVersion int64 // of the schema, as a lease showed it before they were read
}

type loaded struct {
	*Map
	schema uint64
	// retry is set if the two stores differed, as they do for a moment while a schema change commits.
	retry time.Time
	// sure is the primary that it was read from, unless the two stores may have been at different versions of the schema.
	sure    *store.Primary
	renewal sync.Once
}

// A listing is a store's objects by name, and its schema's version under the same snapshot.
type listing struct {
	objects map[string]object
	version int64
}

type object struct {
	OID     uint32
	IsTable bool
	Kind    string
	Inner   uint32
	Columns []string // in order, with an empty name for one that has been dropped
}

// New returns maps that are loaded when they are first needed. What they need of the first store is read ahead, so that
// work in the others goes on while that is down.
func New(stores *store.Set) *Maps {
	ms := &Maps{life: stores.Context(), first: stores.First()}
	seeded := func(s *store.Store) bool { g := s.Last(); return g != nil && g.State.Seeded }
	contain.Keep(stores.Context(), func() {
		for ctx := stores.Context(); stores.Tick(ctx, readAheadEvery); {
			if (ms.first.Last().Valid() || ms.first.Resting()) && slices.ContainsFunc(stores.All()[1:], seeded) {
				ms.readAhead(ctx)
			}
		}
	})
	return ms
}

const (
	readAheadEvery = 20 * time.Millisecond
	// Every router hears of a schema change at once. Beyond promptRouters, each more spreads their reads by turnLength.
	promptRouters = 4
	turnLength    = 500 * time.Millisecond
)

func (ms *Maps) readAhead(ctx context.Context) {
	ms.mu.Lock()
	outdated := ms.firstNames != nil && ms.firstVersion != ms.first.Last().State.Schema
	ms.mu.Unlock()
	if more := ms.first.Routers() - promptRouters; outdated && more > 0 {
		sleep.For(ctx, rand.N(time.Duration(more)*turnLength))
	}
	_, _ = ms.readFirst(ctx) // Get reports a failure that lasts
}

func (ms *Maps) readFirst(ctx context.Context) (*listing, error) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	g := ms.first.Last()
	if ms.firstNames != nil && ms.firstVersion == g.State.Schema {
		return ms.firstNames, nil
	}
	ctx, cancel := context.WithTimeout(ctx, store.HoldLimit)
	defer cancel()
	names, err := objects(ctx, ms.first)
	if err == nil {
		ms.firstNames, ms.firstVersion = names, g.State.Schema
	}
	return names, err
}

// Get returns a store's map. Schema must grow with every schema change.
func (ms *Maps) Get(ctx context.Context, s *store.Store, schema uint64) (*Map, error) {
	slot := ms.latest.Of(s)
	if l := slot.Load(); l.serves(schema) {
		return l.Map, nil
	}
	ms.loading.Of(s).Lock()
	defer ms.loading.Of(s).Unlock()
	if l := slot.Load(); l.serves(schema) {
		return l.Map, nil
	}
	ctx, cancel := context.WithTimeout(ctx, store.HoldLimit)
	defer cancel()
	l, err := ms.load(ctx, s)
	if err != nil {
		return nil, fmt.Errorf("read the types of store %s: %w", s.Name, err)
	}
	l.schema = schema
	slot.Store(l)
	return l.Map, nil
}

func (l *loaded) serves(schema uint64) bool {
	return l != nil && l.schema >= schema && (l.retry.IsZero() || time.Now().Before(l.retry))
}

func (ms *Maps) load(ctx context.Context, s *store.Store) (*loaded, error) {
	before, err := ms.readFirst(ctx)
	if err != nil {
		return nil, err
	}
	g, err := s.Await(ctx)
	if err != nil {
		return nil, err
	}
	changing, err := hasPreparedDDL(ctx, s)
	if err != nil {
		return nil, err
	}
	names, err := objects(ctx, s)
	if err != nil {
		return nil, err
	}
	inFirst, err := ms.readFirst(ctx) // again, since it is being read ahead
	if err != nil {
		return nil, err
	}
	m, matched := match(inFirst.objects, names.objects)
	l := &loaded{Map: m}
	if !changing && inFirst == before && names.version <= inFirst.version {
		l.sure = g.Primary
	}
	if changing { // the same names may be about to mean other objects
		l.retry = time.Now().Add(readAheadEvery)
	} else if matched < max(len(names.objects), len(inFirst.objects)) {
		l.retry = time.Now().Add(5 * time.Second)
	}
	return l, nil
}

func renumber(there, first []string) []uint16 {
	numbers := make([]uint16, len(there))
	for i, name := range there {
		if i < len(first) && first[i] == name {
			numbers[i] = uint16(i + 1)
		} else {
			numbers[i] = uint16(slices.Index(first, name) + 1)
		}
	}
	return numbers
}

// hasPreparedDDL says whether a store has its share of a schema change still to commit. All DDL locks cleave.catalog.
func hasPreparedDDL(ctx context.Context, s *store.Store) (found bool, _ error) {
	db, err := s.Pool(ctx)
	if err == nil {
		err = db.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_locks
			WHERE pid IS NULL AND relation = 'cleave.catalog'::regclass AND mode = 'RowExclusiveLock')`).Scan(&found)
	}
	return found, err
}

// ObjectsSQL lists a store's types and tables, as JSON. An array type's own name depends on the order in which types were made.
const ObjectsSQL = `
	WITH schemas AS (SELECT oid, nspname FROM pg_catalog.pg_namespace WHERE nspname !~ '^(pg_(temp|toast)|cleave$)')
	SELECT coalesce(pg_catalog.json_object_agg(name, pg_catalog.json_build_object(
		'OID', oid::int8, 'IsTable', columns IS NOT NULL, 'Kind', kind, 'Inner', base::int8, 'Columns', columns)), '{}')
	FROM (
		SELECT pg_catalog.format('type %I.%I%s', nspname, coalesce(e.typname, t.typname), CASE WHEN e.oid IS NOT NULL THEN '[]' END), t.oid,
			CASE WHEN e.oid IS NOT NULL THEN '` + array + `' WHEN t.typtype = 'c' THEN '` + composite + `' ELSE '' END, t.typbasetype, NULL
		FROM pg_catalog.pg_type t JOIN schemas n ON n.oid = t.typnamespace LEFT JOIN pg_catalog.pg_type e ON e.typarray = t.oid WHERE t.oid >= 16384
		UNION ALL
		SELECT pg_catalog.format('table %I.%I', nspname, relname), c.oid, '', 0,
			ARRAY(SELECT CASE WHEN attisdropped THEN '' ELSE attname::text END FROM pg_catalog.pg_attribute
				WHERE attrelid = c.oid AND attnum > 0 AND relkind NOT IN ('i', 'I') ORDER BY attnum)
		FROM pg_catalog.pg_class c JOIN schemas n ON n.oid = c.relnamespace WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f', 'i', 'I', 'S')
	) objects (name, oid, kind, base, columns)`

func objects(ctx context.Context, s *store.Store) (*listing, error) {
	l := &listing{}
	db, err := s.Pool(ctx)
	if err == nil {
		err = db.QueryRow(ctx, `SELECT (`+ObjectsSQL+`), version - regroupings FROM cleave.catalog`).Scan(&l.objects, &l.version)
	}
	return l, err
}

// Between makes a map from the answers of the first store and of another to ObjectsSQL.
func Between(first, other []byte) (*Map, error) {
	var here, there map[string]object
	if err := errors.Join(json.Unmarshal(first, &here), json.Unmarshal(other, &there)); err != nil {
		return nil, err
	}
	m, _ := match(here, there)
	return m, nil
}

func match(inFirst, inOther map[string]object) (m *Map, matched int) {
	m = &Map{toStore: map[uint32]uint32{}, types: map[uint32]userType{}, tables: map[uint32]uint32{}, columns: map[uint32][]uint16{}}
	for name, there := range inOther {
		first, ok := inFirst[name]
		switch {
		case !ok:
			continue
		case there.IsTable:
			m.tables[there.OID], m.columns[there.OID] = first.OID, renumber(there.Columns, first.Columns)
		default:
			m.types[there.OID], m.toStore[first.OID] = userType{first.OID, there.Kind, there.Inner}, there.OID
		}
		matched++
	}
	return m, matched
}
