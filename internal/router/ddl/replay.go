package ddl

import (
	"cmp"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// replayHidden follows a statement whose functions have run DDL in its store.
func (d *Runner) replayHidden(origin *txn.Participant) error {
	d.Tx.ChangedSchema, d.Tx.MayHaveRenamed, d.Tx.Analyzer = true, true, nil
	stores, err := d.schemaHolders()
	if err != nil {
		return err
	}
	keys := foreignkey.NoSchemaChange(d.Token())
	d.born = births{}
	for _, at := range stores {
		p := d.Tx.Participant(at)
		p.Writer = true
		if err := d.Tx.AwaitBarrier(p, anyDDL); err != nil {
			return err
		}
		if _, err := d.Tx.Exec(p, d.Broadcasting()); err != nil {
			return err
		}
	}
	// What the first store's event triggers make of it goes the same way.
	for _, from := range slices.Compact([]*txn.Participant{origin, d.Tx.Participant(stores[0])}) {
		if err := d.replayFrom(from, stores, keys); err != nil {
			return err
		}
	}
	for i := 0; i < len(stores) && len(d.Tx.View.Catalog.Groups) > 0; i++ {
		if err := d.born.place(d.Session, d.Tx.Participant(stores[i])); err != nil {
			return err
		}
	}
	if err := d.listKeys(d.Tx.Participant(stores[0]), keys); err != nil { // which must be the first to see a table change groups
		return keys.Explain(err)
	}
	if len(stores) > 1 {
		if _, err := d.Tx.Exec(origin, wire.Text(`SELECT cleave.require_nothing_stranded($1)`, d.Token())); err != nil {
			return err
		}
	}
	for _, at := range stores {
		if err := d.finishStore(d.Tx.Participant(at), stores, keys); err != nil {
			return keys.Explain(err)
		}
	}
	if err := d.repeatAnalyze(origin, stores); err != nil {
		return err
	}
	if err := d.readAgain(stores); err != nil {
		return err
	}
	d.Tx.Analyzer = nil
	return d.finishKeyChange(keys)
}

func (d *Runner) replayFrom(from *txn.Participant, stores []*store.Store, keys *foreignkey.SchemaChange) error {
	commands, err := d.takeHidden(from)
	for _, at := range stores {
		if err == nil && at != from.Store {
			err = d.replay(from.Store, d.Tx.Participant(at), commands, keys)
		}
	}
	return err
}

// followNested follows a store's share of a broadcast. Nested is what the first store's functions and event triggers have run.
func (d *Runner) followNested(p *txn.Participant, r *state.Request, keys *foreignkey.SchemaChange, nested *[]hiddenDDL) (err error) {
	if p.Store.Index == 0 {
		*nested, err = d.takeHidden(p)
		return err
	}
	if !r.HiddenDDL {
		return d.replay(d.Stores.First(), p, *nested, keys)
	}
	own, err := d.takeHidden(p)
	if err == nil && !slices.EqualFunc(own, *nested, func(a, b hiddenDDL) bool { return a.command == b.command && a.object == b.object }) {
		e := unsupported.FailsElsewhere.Errorf("the statement ran other DDL in store %s than in the first", p.Store.Name)
		e.Hint = "Send its DDL as statements of their own."
		return e
	}
	return err
}

func (d *Runner) takeHidden(p *txn.Participant) (commands []hiddenDDL, _ error) {
	results, err := d.Tx.Exec(p, wire.Text(`SELECT * FROM cleave.take_hidden_ddl($1)`, d.Token()), wire.Query{SQL: `
		SELECT FROM pg_catalog.pg_event_trigger WHERE evtenabled <> 'D' AND evtevent <> 'login' AND NOT pg_catalog.starts_with(evtname, 'cleave_')`})
	if err != nil {
		return nil, err
	}
	if len(results[1].Rows) > 0 && !slices.ContainsFunc(d.Tx.Participants(), (*txn.Participant).CannotPrepare) {
		p.MustDecide = true // an event trigger may have sent a notification
	}
	for _, row := range results[0].Rows {
		commands = append(commands, hiddenDDL{string(row[0]), string(row[1]), string(row[2]), string(row[3])})
	}
	return commands, nil
}

// replay repeats in one store the commands that another has run.
func (d *Runner) replay(from *store.Store, to *txn.Participant, commands []hiddenDDL, keys *foreignkey.SchemaChange) error {
	copied := false
	for _, h := range commands {
		var err error
		if h.command != referenceWrite {
			err = d.replayStatement(from, to, h, keys)
		} else if !copied {
			copied, err = true, d.copyReferenceRows(to)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Runner) copyReferenceRows(to *txn.Participant) error {
	results, err := d.Tx.Exec(d.Tx.Participant(d.Stores.First()), wire.Text(`SELECT cleave.reference_rows($1)`, d.Token()))
	if err == nil {
		_, err = d.Tx.Exec(to, wire.Text(`SELECT cleave.adopt_reference_rows($1, $2)`, d.Token(), string(results[0].Rows[0][0])))
	}
	return err
}

func (d *Runner) replayStatement(from *store.Store, to *txn.Participant, h hiddenDDL, keys *foreignkey.SchemaChange) error {
	r, err := d.replayable(from, h, keys)
	if err != nil {
		return err
	}
	g, err := d.aroundEvaluation(r)
	if err != nil {
		return err
	}
	valued, err := d.withBoundOf(d.Tx.Participant(from), r)
	if err != nil {
		return err
	}
	sql, err := d.forTablespacesOf(to, cmp.Or(valued, r.SQL), false)
	if sql == "" {
		return err
	}
	call := wire.Text(`SELECT cleave.replay_ddl($1, $2, $3)`, d.Token(), sql, h.actor)
	if err = d.despiteCopies(to, r, func() error { return g.exec(d.Tx.Tx, to, call) }); err == nil {
		err = d.compareFills([]*store.Store{from, to.Store}, d.filledColumns(r))
	}
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && (sqlstate.IsRefusal(err) || e.Code == sqlstate.StaleEpoch) {
		return h.refuse(unsupported.FailsElsewhere, "store "+to.Store.Name+" says: "+e.Message) // and the function might have caught that
	}
	return err
}

// replayable returns a statement as the other stores must run it.
func (d *Runner) replayable(from *store.Store, h hiddenDDL, keys *foreignkey.SchemaChange) (*state.Request, error) {
	r, err := h.statement(d.Tx.View.Analyzer)
	if err != nil {
		return nil, err
	}
	elsewhere := func(rel *catalog.Relation) bool { return d.Tx.View.Place(rel.Root.Group).Store != from }
	switch {
	case r.Inner != 0 && from.Index != 0:
		return nil, h.refuse(unsupported.OneStoreDDL, "the new relation's rows belong in the first store")
	case r.Time.InText && r.Inner == 0 && slices.ContainsFunc(r.Writes, elsewhere):
		return nil, h.refuse(unsupported.OneStoreDDL, "it reads the time")
	}
	tree, err := r.Tree()
	if err != nil {
		return nil, err
	}
	if r.Inner != 0 {
		return d.derive(r, withoutRows(analyze.AsCreateTableAs(tree)))
	}
	if err := d.admitWhileMoving(r); err != nil {
		return nil, err
	}
	own, err := d.planKeyChange(r)
	if err == nil && !own.LeavesAsItIs(r.SQL) && from.Index != 0 { // unless a table that the function has made is meant for the key's group
		if err = d.born.place(d.Session, d.Tx.Participant(d.Stores.First())); err == nil {
			d.Tx.Analyzer = nil
			own, err = d.planKeyChange(r)
		}
	}
	if err != nil {
		return nil, err
	}
	if !own.LeavesAsItIs(r.SQL) {
		return nil, h.refuse(unsupported.FailsElsewhere, "it makes or changes a foreign key between stores")
	}
	keys.Include(own)
	return r, nil
}
