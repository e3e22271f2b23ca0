package router

import (
	"cmp"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// replayHidden follows a statement whose functions have run DDL in its store.
func (d *ddl) replayHidden(origin *txn.Participant) error {
	d.tx.ChangedSchema, d.tx.MayHaveRenamed, d.tx.analyzer = true, true, nil
	stores, err := d.schemaHolders()
	if err != nil {
		return err
	}
	keys := foreignkey.NoSchemaChange(d.token)
	for _, at := range stores {
		p := d.tx.Participant(at)
		p.Writer = true
		if err := d.tx.AwaitBarrier(p, anyDDL); err != nil {
			return err
		}
		if _, err := d.tx.Exec(p, d.broadcasting()); err != nil {
			return err
		}
	}
	// What the first store's event triggers make of it goes the same way.
	for _, from := range slices.Compact([]*txn.Participant{origin, d.tx.Participant(stores[0])}) {
		if err := d.replayFrom(from, stores, keys); err != nil {
			return err
		}
	}
	var born births
	for i := 0; i < len(stores) && len(d.tx.View.Catalog.Groups) > 0; i++ {
		if err := born.place(d.sessionState, d.tx.Participant(stores[i])); err != nil {
			return err
		}
	}
	if err := d.listKeys(d.tx.Participant(stores[0]), keys); err != nil { // which must be the first to see a table change groups
		return keys.Explain(err)
	}
	if len(stores) > 1 {
		if _, err := d.tx.Exec(origin, wire.Text(`SELECT cleave.require_nothing_stranded($1)`, d.token)); err != nil {
			return err
		}
	}
	for _, at := range stores {
		if err := d.finishStore(d.tx.Participant(at), stores, keys); err != nil {
			return keys.Explain(err)
		}
	}
	d.tx.analyzer = nil
	return d.finishKeyChange(keys)
}

func (d *ddl) replayFrom(from *txn.Participant, stores []*store.Store, keys *foreignkey.SchemaChange) error {
	commands, err := d.takeHidden(from)
	for _, at := range stores {
		if err == nil && at != from.Store {
			err = d.replay(from.Store, d.tx.Participant(at), commands, keys)
		}
	}
	return err
}

// followNested follows a store's share of a broadcast. Nested is what the first store's functions and event triggers have run.
func (d *ddl) followNested(p *txn.Participant, r *request, keys *foreignkey.SchemaChange, nested *[]hiddenDDL) (err error) {
	if p.Store.Index == 0 {
		*nested, err = d.takeHidden(p)
		return err
	}
	if !r.HiddenDDL {
		return d.replay(d.stores.First(), p, *nested, keys)
	}
	own, err := d.takeHidden(p)
	if err == nil && !slices.EqualFunc(own, *nested, func(a, b hiddenDDL) bool { return a.command == b.command && a.object == b.object }) {
		e := sqlstate.Errorf(sqlstate.Unsupported, "the statement ran other DDL in store %s than in the first", p.Store.Name)
		e.Hint = "Send its DDL as statements of their own."
		return e
	}
	return err
}

func (d *ddl) takeHidden(p *txn.Participant) (commands []hiddenDDL, _ error) {
	results, err := d.tx.Exec(p, wire.Text(`SELECT * FROM cleave.take_hidden_ddl($1)`, d.token), wire.Query{SQL: `
		SELECT FROM pg_catalog.pg_event_trigger WHERE evtenabled <> 'D' AND NOT pg_catalog.starts_with(evtname, 'cleave_')`})
	if err != nil {
		return nil, err
	}
	if len(results[1].Rows) > 0 && !slices.ContainsFunc(d.tx.Participants(), (*txn.Participant).CannotPrepare) {
		p.MustDecide = true // an event trigger may have sent a notification
	}
	for _, row := range results[0].Rows {
		commands = append(commands, hiddenDDL{string(row[0]), string(row[1]), string(row[2]), string(row[3])})
	}
	return commands, nil
}

// replay repeats in one store the commands that another has run.
func (d *ddl) replay(from *store.Store, to *txn.Participant, commands []hiddenDDL, keys *foreignkey.SchemaChange) error {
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

func (d *ddl) copyReferenceRows(to *txn.Participant) error {
	results, err := d.tx.Exec(d.tx.Participant(d.stores.First()), wire.Text(`SELECT cleave.reference_rows($1)`, d.token))
	if err == nil {
		_, err = d.tx.Exec(to, wire.Text(`SELECT cleave.adopt_reference_rows($1, $2)`, d.token, string(results[0].Rows[0][0])))
	}
	return err
}

func (d *ddl) replayStatement(from *store.Store, to *txn.Participant, h hiddenDDL, keys *foreignkey.SchemaChange) error {
	r, err := d.replayable(from, h, keys)
	if err != nil {
		return err
	}
	g, err := d.aroundEvaluation(r)
	if err != nil {
		return err
	}
	valued, err := d.withBoundOf(d.tx.Participant(from), r)
	if err != nil {
		return err
	}
	call := wire.Text(`SELECT cleave.replay_ddl($1, $2, $3)`, d.token, cmp.Or(valued, r.SQL), h.actor)
	_, err = d.tx.Exec(to, slices.Concat(g.before, []wire.Query{call}, g.after)...)
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && (sqlstate.IsRefusal(err) || e.Code == sqlstate.StaleEpoch) {
		return h.refuse("store " + to.Store.Name + " says: " + e.Message) // and the function might have caught that
	}
	return err
}

// replayable returns a statement as the other stores must run it.
func (d *ddl) replayable(from *store.Store, h hiddenDDL, keys *foreignkey.SchemaChange) (*request, error) {
	r, err := h.statement(d.tx.View.Analyzer)
	if err != nil {
		return nil, err
	}
	elsewhere := func(rel *catalog.Relation) bool { return d.tx.View.Place(rel.Root.Group).Store != from }
	switch {
	case r.Inner != 0 && from.Index != 0:
		return nil, h.refuse("the new relation's rows belong in the first store")
	case r.Time.InText && r.Inner == 0 && slices.ContainsFunc(r.Writes, elsewhere):
		return nil, h.refuse("it reads the time")
	}
	tree, err := r.Tree()
	if err != nil {
		return nil, err
	}
	if r.Inner != 0 {
		create := analyze.AsCreateTableAs(tree)
		create.Into.SkipData = true
		return d.derive(r, &pg.Node{Node: &pg.Node_CreateTableAsStmt{CreateTableAsStmt: create}})
	}
	if err := d.admitWhileMoving(r); err != nil {
		return nil, err
	}
	own, err := d.planKeyChange(r)
	if err != nil {
		return nil, err
	}
	if !own.LeavesAsItIs(r.SQL) {
		return nil, h.refuse("it makes or changes a foreign key between stores")
	}
	keys.Include(own)
	return r, nil
}
