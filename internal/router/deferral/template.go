package deferral

import (
	"context"
	"errors"
	"hash/crc32"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/hot"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/lazy"
	"cleave/internal/router/state"
	"cleave/internal/router/view"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// maxPlanVariants bounds what is kept for the statements of one plan whose texts differ even without their literals.
const maxPlanVariants = 64

// template is a statement that the hot-row path knows.
type template struct {
	*shape.Statement
	declared []uint32 // the parameter types that it came with
	habit    *hot.Habit
	reading  *shape.Reading // of a Read

	metStrangers atomic.Bool // see OwnRows
	indexed      sync.Map    // a foreign key's OID -> bool

	described *sync.Map // the text of the statement, or of a query made from it -> *lazy[*described]
	scripts   sync.Map  // scriptKey -> *lazy[*script]
}

// described is what a store says of a statement.
type described struct {
	*state.Description
	paramOIDs []uint32
	resolved  shape.Resolved
	trees     string // until they are resolved
}

// Notice takes those of cleave.show_trees. One with a context is of a query that runs within the parse, as those of a follower's guard do.
func (told *described) Notice(n *pgconn.Notice) {
	if n.SeverityUnlocalized == "LOG" && n.Where == "" {
		told.trees += n.Detail
	}
}

// script is how a statement is rehearsed. One of its parts is set, or else the obstacle.
type script struct {
	*described
	obstacle  shape.Obstacle
	spec      *batch.Interned
	insertion *shape.Insertion
	models    models
	joint     *shape.Joint // of its insertion or its probe
	probe     *shape.Probe
	amendment *shape.Amendment
	reading   *shape.Query
	condition string       // see findsNoRow
	foreseen  atomic.Value // the placement for which its successor was last written
	misjudges atomic.Bool  // its rehearsal has failed for a value that the statement itself accepts
	denied    sync.Map     // its keys are the roles that may not read what the rehearsal does
}

// written returns the table of an insert or of an update of stored rows.
func (sc *script) written() *shape.Table {
	switch {
	case sc.insertion != nil:
		return sc.insertion.Table
	case sc.probe != nil:
		return sc.probe.Table
	}
	return nil
}

// outdate has the definitions read again, since one of its tables has other files.
func (sc *script) outdate() {
	sc.written().Stale.Store(true)
	for _, log := range sc.triggered().Logs {
		log.Stale.Store(true)
	}
}

func (sc *script) triggered() (t shape.Triggered) {
	if sc.probe != nil {
		return sc.probe.Triggered
	}
	return t
}

func isStale(l *lazy.Value[*script]) bool {
	sc := l.Value.Load()
	return sc != nil && (*sc).written() != nil && (*sc).written().Stale.Load()
}

// scriptKey has what a script depends on, besides the catalog.
type scriptKey struct {
	placement string
	own       string // if it works on the transaction's own rows: how many each table has
}

// variants are the templates of one plan. Each new one makes a new list.
type variants []*template

// recognize returns a statement's template, or nil, and the statement with its literals turned into parameters.
func (d *Deferral) recognize(r *state.Request) (*template, wire.Query) {
	known, _ := r.HotMemo.Load().(variants)
	if len(known) > 0 && known[0] == nil {
		return nil, r.Query
	}
	if known == nil && len(r.Shape) > analyze.MaxKeptTokens && analyze.CountTokens(r.Shape) > analyze.MaxKeptTokens {
		r.HotMemo.Store(variants{nil})
		return nil, r.Query
	}
	q, ok := state.Parameterized(r)
	if !ok {
		return nil, q
	}
	for _, t := range known {
		if t.SQL == q.SQL && slices.Equal(t.declared, q.ParamOIDs) {
			return t, q
		}
	}
	if len(known) >= maxPlanVariants || len(known)*len(r.Shape) > maxPlanVariants*analyze.SmallText {
		return nil, q
	}
	var t *template
	if st := shape.Recognize(q.SQL, r.Plan, d.Tx.View.Catalog); st != nil {
		t = &template{Statement: st, declared: slices.Clone(q.ParamOIDs), habit: &hot.Habit{Name: strconv.FormatUint(uint64(crc32.ChecksumIEEE([]byte(r.Shape))), 36)}, described: d.answersFor(r, &q)}
		if earlier, found, _ := d.hot.habits.PeekOrAdd(r.Digest(), t.habit); found {
			t.habit = earlier
		}
		if st.Kind == shape.Read {
			t.reading = st.Reading()
		}
	} else if known != nil {
		return nil, q
	}
	d.hot.learning.Lock()
	now, _ := r.HotMemo.Load().(variants)
	if len(now) == len(known) {
		r.HotMemo.Store(append(slices.Clip(known), t))
	}
	if d.hot.learning.Unlock(); len(now) != len(known) { // another session was quicker, and may be preparing it
		return d.recognize(r)
	}
	return t, q
}

// script returns a template's script for the present owners. It outwaits a schema change that cannot be waiting for this session.
func (d *Deferral) script(t *template, at *store.Store, own string, write func(*script) error) (sc *script, obstacle shape.Obstacle) {
	key := scriptKey{d.Tx.View.Placement, own}
	found, ok := t.scripts.Load(key)
	if ok && isStale(found.(*lazy.Value[*script])) { //nolint:forcetypeassert // the map holds nothing else
		t.scripts.CompareAndDelete(key, found)
		ok = false
	}
	if !ok {
		found, _ = t.scripts.LoadOrStore(key, &lazy.Value[*script]{})
	}
	for start := time.Now(); ; {
		sc, err := found.(*lazy.Value[*script]).Get(func() (*script, error) { return d.writeScript(t, at, write) }) //nolint:forcetypeassert // the map holds nothing else
		if err == nil {
			if _, denied := sc.denied.Load(d.Env.Role); denied {
				return nil, shape.ErrDenied
			}
			return sc, sc.obstacle
		}
		if state.IsFaultOfValues(err) || !d.mayOutwait(start) {
			slog.Debug("cannot prepare a rehearsal", "statement", t.SQL, "error", err) // running it finds any fault that matters
			return nil, shape.ErrUnrehearsed
		}
	}
}

func (d *Deferral) writeScript(t *template, at *store.Store, write func(*script) error) (sc *script, err error) {
	if t.Table != nil && t.Kind != shape.Draw {
		d.hot.foreseeDefinition(t.Table, at)
	}
	sc = &script{}
	if sc.described, err = d.describeFor(t, at, t.SQL, t.declared); err != nil {
		return nil, err
	}
	err = write(sc)
	if code := sqlstate.Of(err); state.IsFaultOfValues(err) && code != sqlstate.InsufficientPrivilege {
		slog.Debug("a store refuses a rehearsal", "statement", t.SQL, "error", err)
		err = shape.ErrUnrehearsed
	}
	if errors.As(err, &sc.obstacle) {
		return sc, nil
	}
	return sc, err
}

// ask puts a question about a text to a store once. Every store gives the same answer, so it outlasts a flip.
func (t *template) ask(sql string, question func() (*described, error)) (*described, error) {
	found, _ := t.described.LoadOrStore(sql, &lazy.Value[*described]{})
	return found.(*lazy.Value[*described]).Get(question) //nolint:forcetypeassert // the map holds nothing else
}

func (d *Deferral) describeFor(t *template, at *store.Store, sql string, oids []uint32) (*described, error) {
	return t.ask(sql, func() (*described, error) { return d.describeElsewhere(at, sql, oids) })
}

// describeElsewhere describes a statement on a connection like those of rehearsals.
func (d *Deferral) describeElsewhere(at *store.Store, sql string, oids []uint32) (told *described, _ error) {
	settings, err := d.keeper.RehearsalSettings()
	if err != nil {
		return nil, err
	}
	err = d.Tx.Outside(at, d.Login, settings, func(conn *pool.Conn) (err error) {
		told, err = d.hot.describeOn(conn, d.Tx.View, sql, oids)
		return err
	})
	return told, err
}

func (h *HotRows) describeOn(conn *pool.Conn, v *view.View, sql string, oids []uint32) (*described, error) {
	told := &described{Description: &state.Description{Params: []byte{0, 0}}}
	conn.QueueSilent(new(wire.Text(beginRehearsals+", cleave.show_trees($2)", v.Epochs, h.Token())))
	conn.QueueDescribe(&wire.Query{SQL: sql, ParamOIDs: oids, Once: true})
	conn.QueueSync()
	err := conn.Receive(told)
	if err != nil {
		return nil, err
	}
	told.resolved, err = shape.Resolve(h.Life, conn, told.trees)
	told.paramOIDs, told.trees = (&wire.Fields{Rest: told.Params}).OIDs(), ""
	for _, field := range told.Fields() {
		told.resolved.Results = append(told.resolved.Results, field.DataTypeOID)
	}
	return told, err
}

// scriptOfWrite returns the script of an insert or an update.
func (d *Deferral) scriptOfWrite(t *template, at *store.Store) (*script, shape.Obstacle) {
	return d.script(t, at, "", func(sc *script) error { return d.hot.scriptWrite(sc, t, at, d.sourceFor(t, at)) })
}

func (h *HotRows) scriptWrite(sc *script, t *template, at *store.Store, source shape.Source) error {
	table, err := h.definition(t.Table, at)
	if err != nil {
		return err
	}
	if t.Kind == shape.Insert {
		if sc.insertion, err = t.RehearseInsert(table, sc.paramOIDs, source); err == nil {
			sc.spec, sc.models.Derivation = batch.Intern(sc.insertion.Spec), t.Derivation(sc.insertion, sc.paramOIDs)
			sc.joint = sc.insertion.Joint(t.Table)
		}
		return err
	}
	if sc.probe, err = t.RehearseUpdate(table, sc.paramOIDs, source); err != nil {
		return err
	}
	sc.spec, sc.joint = batch.Intern(sc.probe.Spec), sc.probe.Joint(t.Table)
	return h.checkFold(t, at, sc.probe.Spec)
}

func (d *Deferral) sourceFor(t *template, at *store.Store) shape.Source {
	return d.hot.source(d.Tx.View, t, at, func(sql string, oids []uint32) (*described, error) { return d.describeElsewhere(at, sql, oids) })
}

func (h *HotRows) source(v *view.View, t *template, at *store.Store, describe func(string, []uint32) (*described, error)) shape.Source {
	source := shape.Source{First: at.Index == 0, Define: func(rel *catalog.Relation) (*shape.Table, error) { return h.definition(rel, at) }}
	source.Has = func(rel *catalog.Relation) bool { return v.Place(rel.Group).Store == at }
	source.Describe = func(sql string, oids []uint32) (shape.Resolved, error) {
		told, err := t.ask(sql, func() (*described, error) { return describe(sql, oids) })
		if err != nil {
			return shape.Resolved{}, err
		}
		return told.resolved, nil
	}
	return source
}

// checkFold has a store parse what a batch would run, with nothing but PostgreSQL's own operators in sight.
func (h *HotRows) checkFold(t *template, at *store.Store, spec *shape.Spec) error {
	sql := batch.FoldSQL(spec)
	if spec.Firing() != nil || spec.Published {
		sql = batch.StepSQL(spec, batch.Nothing)
	}
	_, err := t.ask(sql, func() (*described, error) {
		return nil, h.library.Consult(at, func(ctx context.Context, conn *pgxpool.Conn) error {
			_, err := conn.Conn().PgConn().Prepare(ctx, "", sql, nil)
			return err
		})
	})
	return err
}
