// Package join runs a statement whose tables are in several stores.
//
// One store, the home, evaluates the statement. Each table that the home cannot read as of the cut is replaced by
// arrays that hold a superset of the rows that matter. Every way of narrowing a table leaves the result the same
// whatever the other tables hold, so narrowings can be applied one after another, each using the rows of those before.
package join

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

const (
	// DefaultLimit is how many bytes one statement may fetch.
	DefaultLimit = 128 << 20
	// Anywhere is the home of a statement that may run in any of its stores.
	Anywhere = -1

	planLifetime  = time.Minute      // after which tables may have other sizes
	missLifetime  = 10 * time.Second // of a plan whose optimistic reads have been given up
	plansPerShape = 16
)

// Stores is one client's connections, by the index of the store. Each is inside a transaction.
type Stores interface {
	// Exec is wire.Execer's. It is called for different stores at once.
	Exec(ctx context.Context, store int, queries ...wire.Query) ([]wire.Result, error)
	// ParamTypes describes a statement, and returns the store's OIDs for the types of its parameters.
	ParamTypes(ctx context.Context, store int, q wire.Query) ([]uint32, error)
}

// Request is a statement to run.
type Request struct {
	Cache     *analyze.Cache
	Statement analyze.Statement
	Query     wire.Query // its parameters and formats
	Role      string     // current_user
	Stores    Stores
	Owner     func(*catalog.Relation) int
	Home      int // the store that the session needs it to run in, or Anywhere
	Limit     int // in bytes
	Memory    *Reservation
	Token     string

	// Cut is nil if the transactions hold snapshots of one cut. Otherwise they are READ COMMITTED, and Cut calls
	// snapshot, perhaps more than once, while the statement's tables stand still.
	Cut func(ctx context.Context, snapshot func(context.Context) error) error
	// Afterwards is given what the home must run once the statement has succeeded. It is needed only with Cut.
	Afterwards func([]wire.Query)
	// Optimistic is set in place of Cut for a first try at a statement that only reads.
	Optimistic Optimistic

	// AskOfView, if set, takes the place of Stores.Exec for what any store can tell of a view, by locking all its tables.
	AskOfView func(ctx context.Context, store int, queries ...wire.Query) ([]wire.Result, error)
	// Origins, if set, describes a query, and returns the tables and columns of its results as clients know them.
	Origins func(ctx context.Context, store int, q wire.Query) ([]wire.Origin, error)
	// Mark comes before fetches whose error MayBeNeedless. With throughout, the final statement's may be IsUnsteady too.
	Mark func(throughout bool)
	// Careful follows such an error of a fetch, and Unsteady counts those of the final statement.
	Careful  bool
	Unsteady int
	// Hold keeps the writers of some tables out until the statement ends. It returns the id of the transaction that does so, or "".
	Hold func(ctx context.Context, store int, tables []string) string

	// Fetched, if set, is told the rows of each fetch.
	Fetched func(rows uint64)

	comments string // the client's, which go with each query that the stores are sent for it
	blind    bool   // the values are unknown
	lists    []int  // the parameters, from 0, that stand for a long list
}

// Rewrite fetches the rows that a statement needs. It returns the store that must now run it, and the query to run
// there in its place. After an error, other than Cut's own, the transactions must roll back at least to a savepoint.
func Rewrite(ctx context.Context, r Request) (home int, q wire.Query, err error) {
	if len(r.Query.Params) < r.Statement.Params {
		if r.Statement.Kind == analyze.Explain { // as with GENERIC_PLAN
			return 0, q, refusal(unsupported.Syntax, "Give the values.", "the plan of a statement that spans stores depends on the values of its parameters")
		}
		return 0, q, sqlstate.Errorf(sqlstate.UndefinedParameter, "there is no parameter $%d", len(r.Query.Params)+1)
	}
	r.Query.SQL = r.Statement.SQL
	general := r
	general.generalize()
	general.Query.SQL, general.comments = analyze.SplitComments(general.Query.SQL) // which may differ each time, and need no plan of their own

	plans, key := plansOf(r.Statement.Plan), general.key()
	p, known := plans.Get(key)
	compiled := func() {}
	if !known {
		compiled = plans.awaitTurn(ctx)
		defer compiled()
		p, known = plans.Get(key)
	}
	if !known && general.lists == nil {
		// A mistake in the statement is reported from the client's own text, unless that is long.
		if _, err := r.Stores.ParamTypes(ctx, r.anyStore(), r.Query); err != nil {
			return 0, q, r.explainDrift(err)
		}
	}
	var ownOrigins []wire.Origin
	if r.mayUseTemporary() {
		if ownOrigins, err = general.origins(ctx); err != nil {
			return 0, q, r.explainDrift(withoutPosition(err))
		}
	}
	var learnt lessons
	for {
		if p == nil || learnt != nil || !p.suits(&general) {
			last := p
			if p, err = compile(ctx, &general, learnt); err != nil {
				return 0, q, r.explainDrift(withoutPosition(err))
			}
			p.follow(last)
			plans.Add(key, p)
		}
		if compiled(); p.misses.Load() >= maxMisses {
			return 0, q, ErrNeedsCut
		}
		general.labelLists(p.listTypes)
		home, q, err = p.run(ctx, &general)
		if l, ok := errors.AsType[*lesson](err); ok {
			learnt = append(learnt, l)
			continue
		}
		if errors.Is(err, errRightsChanged) {
			p = nil
			continue
		}
		if code := sqlstate.Of(err); code == sqlstate.TooLarge || code == sqlstate.InsufficientPrivilege {
			plans.Remove(key) // another order of fetches may suit these parameters, or another plan the role
		}
		if ownOrigins != nil {
			q.Origins = ownOrigins
		}
		return home, q, withoutPosition(err)
	}
}

// suits says whether a plan may be used again. One that fetches much is worth making for the values at hand. Only one of
// the statements that find it too old makes the next, unless that takes as long again.
func (p *plan) suits(r *Request) bool {
	age, lifetime := time.Since(p.made), p.lifetime()
	return (r.Optimistic != nil || p.rows <= selective || p.values == r.digest()) &&
		(age <= lifetime || age <= 2*lifetime && p.renewing.Swap(true))
}

func (p *plan) lifetime() time.Duration {
	if p.misses.Load() >= maxMisses {
		return missLifetime
	}
	return planLifetime
}

// follow spares a new plan the tries that its forerunner has learnt to avoid.
func (p *plan) follow(last *plan) {
	if last == nil {
		return
	}
	if p.enough == nil {
		p.restless.Store(last.restless.Load())
	}
	if last.rows > selective && p.rows > selective && len(last.fetches) == len(p.fetches) {
		p.sizes.Store(last.sizes.Load())
	}
}

var digestSeed = maphash.MakeSeed()

func (r *Request) digest() (sum uint64) {
	for i, value := range r.Query.Params {
		if slices.Contains(r.lists, i) && r.Query.ParamFormats[i] == binaryFormat {
			value = value[literal.ItemTypeAt+4:] // it may not be labelled yet
		}
		sum = 31*sum + maphash.Bytes(digestSeed, value)
	}
	return sum
}

// planCache has the plans of one shape.
type planCache struct {
	*lru.Cache[string, *plan]
	compiling chan struct{}
}

func plansOf(p *analyze.Plan) *planCache {
	if p.JoinMemo.Load() == nil {
		plans, _ := lru.New[string, *plan](plansPerShape)
		p.JoinMemo.CompareAndSwap(nil, &planCache{plans, make(chan struct{}, 1)})
	}
	return p.JoinMemo.Load().(*planCache)
}

// awaitTurn spares the stores a crowd that all make the same plan, as after a flip. It does not wait long, since whoever has the
// turn may be waiting for the caller's locks.
func (c *planCache) awaitTurn(ctx context.Context) (done func()) {
	select {
	case c.compiling <- struct{}{}:
		return sync.OnceFunc(func() { <-c.compiling })
	case <-time.After(250 * time.Millisecond):
	case <-ctx.Done():
	}
	return func() {}
}

// key holds all that a plan depends on, beyond the statement's shape.
func (r *Request) key() string {
	key := append([]byte(r.Query.SQL+"\x00"+r.Role), 0, byte(r.Home))
	if r.Cut != nil {
		key = append(key, 'c')
	}
	if r.Optimistic != nil {
		key = append(key, 'l')
	}
	if r.Careful {
		key = append(key, 'f')
	}
	for _, oid := range r.Query.ParamOIDs {
		key = binary.BigEndian.AppendUint32(key, oid)
	}
	p := r.Statement.Plan
	for _, table := range slices.Concat(p.Reads, p.Writes, p.Locks, p.Sequences) {
		key = append(key, byte(r.Owner(table)))
	}
	return string(key)
}

// anyStore returns a store that can describe the statement.
func (r *Request) anyStore() int {
	if r.Home != Anywhere {
		return r.Home
	}
	p := r.Statement.Plan
	return r.Owner(slices.Concat(p.Reads, p.Writes, p.Locks, p.Sequences)[0])
}

// owners returns the distinct stores of some tables.
func (r *Request) owners(tables []*catalog.Relation) []int {
	var stores []int
	for _, table := range tables {
		stores = append(stores, r.Owner(table))
	}
	slices.Sort(stores)
	return slices.Compact(stores)
}

func names(tables []*catalog.Relation) string {
	var list []string
	for _, table := range tables {
		list = append(list, table.Qualified)
	}
	slices.Sort(list)
	return strings.Join(slices.Compact(list), ", ")
}
