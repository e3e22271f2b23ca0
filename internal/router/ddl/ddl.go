// Package ddl runs a schema change in every store that has the schema.
package ddl

import (
	"cmp"
	"context"
	"regexp"
	"time"

	"cleave/internal/commit/xact"
	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/clock"
	"cleave/internal/router/keys"
	"cleave/internal/router/sequences"
	"cleave/internal/router/settings"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// replication matches DDL on publications and subscriptions, which are each store's own.
var replication = regexp.MustCompile(`(?i)^(create|alter|drop|comment\s+on)\s+(publication|subscription)\b`)

var eventTrigger = regexp.MustCompile(`(?i)^(create|alter)\s+event\s+trigger\b`)

var renames = regexp.MustCompile(`(?i)\b(rename|set\s+schema)\b`)

// Runner runs a session's schema changes in every store.
type Runner struct {
	*state.Session

	executor   Executor
	settings   *settings.Keeper
	sequences  *sequences.Tracker
	roleWrites state.ByStore[string] // what cleave.role_writes gave after the participant's last DDL
	keys       *keys.Checker
	clock      *clock.Clock
	pause      func(*state.Request)    // holds a sale up, so it follows all waits that need not
	stale      state.ByStore[[]string] // the copies that the statement must have read again

	listed   *foreignkey.SchemaChange // the last to have listed the keys between stores
	listedIn time.Time                // the start of its transaction

	born births // of a function's DDL

	finalized []*store.Store // where the partition that a FINALIZE names is detached already
}

// Executor runs statements in the stores.
type Executor interface {
	Try(*state.Request) (string, error)
	Run(*state.Request) (string, error)
	RunAt(*txn.Participant, *state.Request) (string, error)
	RunInside(*txn.Participant, *state.Request) (string, error)
	RunSelfCommitting(*txn.Participant, *state.Request) (string, error)
	AfterStatement(*state.Request) error
	TranslateOIDs(*state.Request) error
}

// New returns a session's.
func New(s *state.Session, x Executor, keeper *settings.Keeper, k *keys.Checker, seq *sequences.Tracker, c *clock.Clock, pause func(*state.Request)) *Runner {
	return &Runner{
		Session: s, executor: x, settings: keeper, keys: k, sequences: seq, clock: c, pause: pause,
		roleWrites: state.NewByStore[string](s), stale: state.NewByStore[[]string](s),
	}
}

// Dropped implements state.Part.
func (d *Runner) Dropped(p *txn.Participant) { d.roleWrites.Forget(p) }

// End implements state.Part.
func (d *Runner) End(bool) {
	d.roleWrites.Clear()
	d.stale.Clear()
}

// ChangeSchema runs a DDL statement.
func (d *Runner) ChangeSchema(r *state.Request) (string, error) {
	if tag, done, err := d.changeTempFunction(r); done {
		return tag, err
	}
	if r.Temp || d.UsesTemporary(r.Plan) && r.Inner == 0 {
		return d.changeTemporary(r)
	}
	if r.LargeObjects && r.Inner == 0 { // which the first store alone has
		return d.broadcast([]*store.Store{d.Stores.First()}, r, foreignkey.NoSchemaChange(d.Token()))
	}
	tree, _ := r.Tree() // it has been parsed before
	if tree.GetCreatePublicationStmt().GetForAllTables() && d.unwatched() {
		e := unsupported.Publication.Errorf("a publication FOR ALL TABLES would publish cleave's own tables, and stop its subscribers")
		e.Hint = "Use FOR TABLES IN SCHEMA with your own schemas, or a list of tables."
		return "", e
	}
	if replication.MatchString(r.Shape) || d.ofOtherDatabases(tree) {
		if r.NoTransaction {
			return d.runOnEach([]*store.Store{d.Stores.First()}, r)
		}
		return d.broadcast([]*store.Store{d.Stores.First()}, r, foreignkey.NoSchemaChange(d.Token()))
	}
	if err := cmp.Or(refuseBadOption(tree), d.refuseOwnIDs(r), d.admitWhileMoving(r)); err != nil {
		return "", err
	}
	if r.NoTransaction {
		return d.changeSchemaInSteps(r)
	}
	if err := d.readyToFinalize(r); err != nil {
		return "", err
	}
	if void, err := d.isVoid(tree); err != nil {
		return "", err
	} else if void {
		return d.runInFirst(r)
	}
	stores, err := d.schemaHolders()
	if err != nil {
		return "", err
	}
	if len(stores) > 1 && r.Inner != 0 {
		return d.createFromQuery(stores, r)
	}
	keys, err := d.planKeyChange(r)
	if err != nil {
		return "", err
	}
	d.pause(r)
	tag, err := d.broadcast(stores, r, keys)
	if err != nil {
		return "", err
	}
	return tag, d.refuseCountedLogins(r)
}

// unwatched says whether cleave's user is too weak for event triggers, which leaves their checks to the router.
func (d *Runner) unwatched() bool { return !d.Stores.First().Last().State.Watched }

// changeTemporary runs DDL on temporary objects, which the first store alone has.
func (d *Runner) changeTemporary(r *state.Request) (string, error) {
	if r.Inner != 0 {
		return d.executor.Try(r)
	}
	tree, err := r.Tree()
	if err != nil {
		return "", err
	}
	if !r.Temp && len(r.Writes) > 0 && len(d.Tx.View.Seeded) > 1 && tree.GetViewStmt() == nil {
		return "", unsupported.Temporary.Errorf("one DDL statement cannot name both a temporary relation and %s", r.Writes[0])
	}
	if fromNew, byCall := d.fillsColumn(r); fromNew || byCall {
		if err := d.sequences.ReadBackDraws(); err != nil {
			return "", err
		}
		d.sequences.Miss(&analyze.Plan{Opaque: byCall})
	}
	return d.runInFirst(r)
}

// runInFirst runs DDL that changes nothing which the other stores have.
func (d *Runner) runInFirst(r *state.Request) (string, error) {
	run := txn.Run{At: d.Stores.First(), Routed: d.Tx.View, Plan: txn.AnyCode}
	tag, err := d.executor.RunAt(d.Tx.Participant(run.At), r)
	if err = d.Tx.Confirm(run, err); err != nil {
		return "", err
	}
	return tag, d.NoteTemporary(r)
}

// broadcast runs DDL on every store that has the schema, inside the client's transaction. The first store goes first,
// so that two schema changes cannot wait for each other, and its replies are the ones that the client gets.
func (d *Runner) broadcast(stores []*store.Store, r *state.Request, keys *foreignkey.SchemaChange) (tag string, err error) {
	if eventTrigger.MatchString(r.Shape) { // one for logins locks new connections out until the commit, and a map may need one
		for _, at := range stores[1:] {
			if _, err := d.OIDs.Get(d.Tx.Context(), at, d.Tx.SchemaStamp()); err != nil {
				return "", err
			}
		}
	}
	d.Tx.ChangedSchema, d.Tx.Analyzer = true, nil
	d.Tx.Untranslated = len(r.Query.ParamOIDs) == 0
	defer func() { d.Tx.Untranslated = false }()
	b := &broadcast{Runner: d, stores: stores, r: r, keys: keys}
	if tag, err = b.run(); err != nil {
		return "", err
	}
	d.Tx.MayHaveRenamed = d.Tx.MayHaveRenamed || r.HiddenDDL || b.nested != nil || renames.MatchString(r.Shape)
	if err := d.shareVerifiers(stores, r); err != nil {
		return "", err
	}
	if err := d.noteRoleWrites(stores); err != nil {
		return "", err
	}
	d.Tx.Untranslated = false
	return tag, d.finishKeyChange(keys)
}

// listKeys learns from the first store which keys are between stores now.
func (d *Runner) listKeys(p *txn.Participant, keys *foreignkey.SchemaChange) error {
	if p.Store.Index != 0 || len(d.Tx.View.Catalog.Groups) == 0 {
		return nil
	}
	d.listed, d.listedIn = keys, d.Tx.Started
	return keys.List(d.Tx.Context(), d.Tx.Execer(p))
}

// lastListed returns the transaction's last change, or nil if a rollback to a savepoint may have undone that.
func (d *Runner) lastListed() *foreignkey.SchemaChange {
	if d.Tx.LastSavepoint > 0 || !d.listedIn.Equal(d.Tx.Started) {
		return nil
	}
	return d.listed
}

// finishStore ends a store's share of a broadcast.
func (d *Runner) finishStore(p *txn.Participant, stores []*store.Store, keys *foreignkey.SchemaChange) error {
	if len(stores) > 1 { // whoever has seen the commit in one store must find the new schema in all
		p.NoteWrite(store.AllTables)
		p.NoteWrite(xact.Schema)
	}
	queries := keys.After()
	if len(d.Tx.View.Catalog.Groups) > 0 || len(stores) > 1 {
		queries = append(queries, wire.Query{SQL: `SELECT cleave.reconcile()`})
	}
	_, err := d.Tx.Exec(p, append(queries, wire.Text(`SELECT cleave.end_broadcast($1)`, d.Token()))...)
	if p.Conn() != nil {
		p.Conn().ForgetPrepared()
	}
	return err
}

var setsLogin = regexp.MustCompile(`(?is)password|^create\s+(role|user|group)\b|^alter\s+(role|user|group)\b.*inherit`)

// shareVerifiers gives the other stores the first one's form of the passwords that a statement has set, and of INHERIT, with the OIDs of new roles.
func (d *Runner) shareVerifiers(stores []*store.Store, r *state.Request) error {
	if len(stores) == 1 || !r.HiddenDDL && !setsLogin.MatchString(r.Shape) {
		return nil
	}
	results, err := d.Tx.Exec(d.Tx.Participant(stores[0]), wire.Text(`SELECT cleave.new_verifiers($1)`, d.Token()))
	if err != nil {
		return err
	}
	adopt := wire.Text(`SELECT cleave.adopt_verifiers($1, $2)`, d.Token(), string(results[0].Rows[0][0]))
	for _, at := range stores[1:] {
		if _, err := d.Tx.Exec(d.Tx.Participant(at), adopt); err != nil {
			return err
		}
	}
	return nil
}

// Replan gives a statement a plan for the schema as its own transaction has changed it. Loading that takes a while, so
// plain DDL, which runs everywhere in any case, does without.
func (d *Runner) Replan(r *state.Request) error {
	tx := &d.Tx
	usesRows := r.Kind <= analyze.Truncate || r.Kind == analyze.Declare || r.Kind == analyze.DDL && r.Temp && r.Inner != 0
	if tx.ChangedSchema && usesRows {
		_, err := d.CatalogInTransaction()
		if err == nil {
			r.Statement, err = d.AnalyzeAgain(r.Statement)
		}
		if err != nil {
			return err
		}
	}
	return d.planTempCalls(r)
}

const ddlLock = `pg_catalog.hashtextextended('cleave ddl', 0)`

// schemaHolders returns the seeded stores, the first store first. No other can be seeded until the transaction ends.
func (d *Runner) schemaHolders() ([]*store.Store, error) {
	lock := wire.Query{SQL: `SELECT pg_catalog.pg_advisory_xact_lock_shared(` + ddlLock + `)`}
	if _, err := d.Tx.Exec(d.Tx.Participant(d.Stores.First()), lock); err != nil {
		return nil, err
	}
	return d.seededStores()
}

// seededStores is right for as long as something holds seeding off.
func (d *Runner) seededStores() ([]*store.Store, error) {
	ctx, cancel := context.WithTimeout(d.Tx.Context(), store.HoldLimit)
	defer cancel()
	if err := d.Stores.RequireWhole(d.Stores.First().Last().State); err != nil {
		return nil, sqlstate.Errorf(sqlstate.NotInState, "%v", err)
	}
	used, err := d.Stores.InUse(ctx)
	if err != nil {
		return nil, err
	}
	var seeded []*store.Store
	for _, at := range used {
		g := at.Last()
		if g == nil || !g.State.Seeded {
			if g, err = at.Refresh(ctx); err != nil {
				return nil, err
			}
		}
		if g.State.Seeded {
			seeded = append(seeded, at)
		}
	}
	return seeded, nil
}
